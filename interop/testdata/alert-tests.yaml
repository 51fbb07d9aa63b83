# Unit tests for "promtool test rules". Each case lists every alert that fires, so a false alert fails it too.
rule_files: [../../deploy/alerts.yaml]
evaluation_interval: 5m

tests:
  - name: a healthy node with moments of unknown coverage and of a growing backlog
    interval: 5m
    input_series:
      - {series: 'up{job="keysweep",instance="a"}', values: 1x60}
      - {series: 'keysweep_identity_info{job="keysweep",instance="a",peer_id="A"}', values: 1x60}
      - {series: 'keysweep_keys{job="keysweep",instance="a"}', values: 1000-5x60}
      - {series: 'keysweep_capacity_keys{job="keysweep",instance="a"}', values: -1x60}
      - {series: 'keysweep_keeping_up{job="keysweep",instance="a"}', values: 1x60}
      - {series: 'keysweep_catch_up_seconds{job="keysweep",instance="a"}', values: -1x60}
      - {series: 'keysweep_estimated_coverage_ratio{job="keysweep",instance="a"}', values: 1x20 stale _x5 1x33}
      - {series: 'keysweep_binding_limit{job="keysweep",instance="a",limit="record-loss"}', values: 0x60}
      - {series: 'keysweep_damaged_ranges{job="keysweep",instance="a"}', values: 0x60}
      - {series: 'keysweep_disk_errors_total{job="keysweep",instance="a"}', values: 0x60}
      - {series: 'keysweep_refused_keys_total{job="keysweep",instance="a"}', values: 9x60}
      - {series: 'up{job="keysweep",instance="empty"}', values: 1x60}
      - {series: 'keysweep_keys{job="keysweep",instance="empty"}', values: 0x60}
      - {series: 'up{job="other",instance="b"}', values: 0x60}
    promql_expr_test:
      - expr: 'count_over_time(ALERTS{alertstate="firing"}[5h])'
        eval_time: 5h

  - name: a node that is down, and a Kubo without the plugin
    interval: 5m
    input_series:
      - {series: 'up{job="keysweep",instance="a"}', values: 0x5}
      - {series: 'up{job="keysweep-kubo",instance="b"}', values: 1x5}
    promql_expr_test:
      - expr: &firing 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeysweepDown",instance="a"}', value: 1}
          - {labels: '{alertname="KeysweepNotRunning",instance="b"}', value: 1}

  - name: two nodes are behind, and one of them catches up
    interval: 5m
    input_series:
      - {series: 'keysweep_keeping_up{job="keysweep",instance="a"}', values: 0x30}
      - {series: 'keysweep_catch_up_seconds{job="keysweep",instance="a"}', values: 600x30}
      - {series: 'keysweep_binding_limit{job="keysweep",instance="a",limit="bandwidth"}', values: 1x30}
      - {series: 'keysweep_binding_limit{job="keysweep",instance="a",limit="disk"}', values: 0x30}
      - {series: 'keysweep_keeping_up{job="keysweep",instance="b"}', values: 0x30}
      - {series: 'keysweep_catch_up_seconds{job="keysweep",instance="b"}', values: -1x30}
      - {series: 'keysweep_binding_limit{job="keysweep",instance="b",limit="record-loss"}', values: 1x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 130m
        exp_samples:
          - {labels: '{alertname="KeysweepNotKeepingUp",instance="a"}', value: 1}
          - {labels: '{alertname="KeysweepNotKeepingUp",instance="b"}', value: 1}
          - {labels: '{alertname="KeysweepNotCatchingUp",instance="b"}', value: 1}
          - {labels: '{alertname="KeysweepRecordLoss",instance="b"}', value: 1}
    alert_rule_test:
      - alertname: KeysweepNotKeepingUp
        eval_time: 35m
        exp_alerts:
          - exp_labels: {job: keysweep, instance: a, severity: warning}
            exp_annotations:
              summary: "a is not keeping up. Binding limit: bandwidth."
              runbook: docs/operations.md#when-a-node-is-not-keeping-up
          - exp_labels: {job: keysweep, instance: b, severity: warning}
            exp_annotations:
              summary: "b is not keeping up. Binding limit: record-loss."
              runbook: docs/operations.md#when-a-node-is-not-keeping-up

  - name: coverage that is low between gaps, and coverage that stays unknown
    interval: 5m
    input_series:
      - {series: 'keysweep_keys{instance="a"}', values: 10x30}
      - {series: 'keysweep_estimated_coverage_ratio{instance="a"}', values: 0.5x10 stale _ 0.5x17}
      - {series: 'keysweep_keys{instance="b"}', values: 10x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 130m
        exp_samples:
          - {labels: '{alertname="KeysweepCoverageLow",instance="a"}', value: 1}
          - {labels: '{alertname="KeysweepCoverageUnknown",instance="b"}', value: 1}

  - name: refusals, the capacity and the disk
    interval: 1m
    input_series:
      - {series: 'keysweep_keys{instance="a"}', values: 81x70}
      - {series: 'keysweep_capacity_keys{instance="a"}', values: 100x70}
      - {series: 'keysweep_keys{instance="b"}', values: 79x70}
      - {series: 'keysweep_capacity_keys{instance="b"}', values: 100x70}
      - {series: 'keysweep_refused_keys_total{instance="c"}', values: 0+1x70}
      - {series: 'keysweep_disk_errors_total{instance="d"}', values: 0x60 1x9}
      - {series: 'keysweep_damaged_ranges{instance="e"}', values: 1x70}
    promql_expr_test:
      - expr: *firing
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="KeysweepNearCapacity",instance="a"}', value: 1}
          - {labels: '{alertname="KeysweepRefusingKeys",instance="c"}', value: 1}
          - {labels: '{alertname="KeysweepDiskErrors",instance="d"}', value: 1}
          - {labels: '{alertname="KeysweepDiskDamage",instance="e"}', value: 1}

  - name: retrieval, and the plugin's listing
    interval: 1m
    input_series:
      - {series: 'keysweep_retrieval_warnings{instance="a",code="not-dialable"}', values: 1x200}
      - {series: 'keysweep_gateway_failed_fetches_total{instance="b"}', values: 0+1x200}
      - {series: 'keysweep_bitswap_sent_blocks_total{instance="b"}', values: 0x200}
      - {series: 'keysweep_gateway_failed_fetches_total{instance="busy"}', values: 0+1x200}
      - {series: 'keysweep_bitswap_sent_blocks_total{instance="busy"}', values: 0+100x200}
      - {series: 'keysweep_gateway_failed_fetches_total{instance="idle"}', values: 0x200}
      - {series: 'keysweep_bitswap_sent_blocks_total{instance="idle"}', values: 0x200}
      - {series: 'keysweep_gateway_sampled_blocks_total{instance="wrong"}', values: 0+3x200}
      - {series: 'keysweep_gateway_failed_samples_total{instance="wrong"}', values: 0+1x200}
      - {series: 'keysweep_gateway_sampled_blocks_total{instance="flaky"}', values: 0+3x200}
      - {series: 'keysweep_gateway_failed_samples_total{instance="flaky"}', values: 0x100 3x99}
      - {series: 'keysweep_gateway_hash_mismatches_total{instance="c"}', values: 0x170 1x29}
      - {series: 'keysweep_strategy_sync_failed{instance="d"}', values: 1x200}
    promql_expr_test:
      - expr: *firing
        eval_time: 190m
        exp_samples:
          - {labels: '{alertname="KeysweepNotRetrievable",instance="a"}', value: 1}
          - {labels: '{alertname="KeysweepGatewayFailing",instance="b"}', value: 1}
          - {labels: '{alertname="KeysweepGatewayLacksBlocks",instance="wrong"}', value: 1}
          - {labels: '{alertname="KeysweepGatewayCorruptBlocks",instance="c"}', value: 1}
          - {labels: '{alertname="KeysweepStrategySyncFailed",instance="d"}', value: 1}

  - name: a stalled sync, and long ones that advance
    interval: 1m
    input_series:
      - {series: 'keysweep_sync_running{instance="stalled"}', values: 1x140}
      - {series: 'keysweep_sync_listed_keys{instance="stalled"}', values: 7x140}
      - {series: 'keysweep_sync_phase_progress_ratio{instance="stalled"}', values: 0x140}
      - {series: 'keysweep_sync_running{instance="reading"}', values: 1x140}
      - {series: 'keysweep_sync_listed_keys{instance="reading"}', values: 0+7x140}
      - {series: 'keysweep_sync_phase_progress_ratio{instance="reading"}', values: 0x140}
      - {series: 'keysweep_sync_running{instance="adding"}', values: 1x140}
      - {series: 'keysweep_sync_listed_keys{instance="adding"}', values: 7x140}
      - {series: 'keysweep_sync_phase_progress_ratio{instance="adding"}', values: 0+0.001x140}
    promql_expr_test:
      - expr: *firing
        eval_time: 135m
        exp_samples:
          - {labels: '{alertname="KeysweepSyncStalled",instance="stalled"}', value: 1}

  # Up for 30 h, down for 10 h, 2 h with an empty data directory, then restored from a backup.
  - name: a lost data directory
    interval: 5m
    input_series:
      - {series: 'keysweep_identity_info{job="keysweep",instance="a",peer_id="A"}', values: 1x359 stale _x143 1x5}
      - {series: 'keysweep_identity_info{job="keysweep",instance="a",peer_id="B"}', values: _x480 1x23 stale}
      - {series: 'keysweep_keys{job="keysweep",instance="a"}', values: 900x359 stale _x119 0x23 880x5}
      - {series: 'keysweep_estimated_coverage_ratio{job="keysweep",instance="a"}', values: 1x359 stale _x143 1x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 40h10m
        exp_samples:
          - {labels: '{alertname="KeysweepPeerIDChanged",instance="a"}', value: 1}
          - {labels: '{alertname="KeysweepKeysCollapsed",instance="a"}', value: 1}
      - expr: *firing
        eval_time: 42h10m

  - name: a peer ID that is replaced for good, and one that two nodes share
    interval: 5m
    input_series:
      - {series: 'keysweep_identity_info{job="keysweep",instance="a",peer_id="A"}', values: 1x11 stale}
      - {series: 'keysweep_identity_info{job="keysweep",instance="a",peer_id="B"}', values: _x12 1x300}
      - {series: 'keysweep_identity_info{job="keysweep",instance="b",peer_id="C"}', values: 1x30}
      - {series: 'keysweep_identity_info{job="keysweep",instance="c",peer_id="C"}', values: 1x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="KeysweepPeerIDChanged",instance="a"}', value: 1}
          - {labels: '{alertname="KeysweepPeerIDShared"}', value: 1}
      - expr: *firing
        eval_time: 25h10m

  - name: a stale node
    interval: 5m
    input_series:
      - {series: 'keysweep_stale{job="keysweep",instance="a"}', values: 1x2}
      - {series: 'keysweep_stale{job="keysweep",instance="b"}', values: 0x2}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="KeysweepStale",instance="a"}', value: 1}

  - name: a healthy standby, and a node whose bucket is down
    interval: 5m
    input_series:
      - {series: 'up{job="keysweep",instance="standby"}', values: 1x9}
      - {series: 'keysweep_replication_owner{job="keysweep",instance="owner",peer_id="A"}', values: 1x9}
      - {series: 'keysweep_replication_owner{job="keysweep",instance="standby",peer_id="A"}', values: 0x9}
      - {series: 'keysweep_replication_lag_seconds{job="keysweep",instance="standby"}', values: 1x9}
      - {series: 'keysweep_replication_owner{job="keysweep",instance="b",peer_id="B"}', values: 0x9}
      - {series: 'keysweep_replication_waiting{job="keysweep",instance="b"}', values: 1x9}
      - {series: 'keysweep_replication_lag_seconds{job="keysweep",instance="b"}', values: 100+300x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="KeysweepBucketUnavailable",instance="b"}', value: 1}
          - {labels: '{alertname="KeysweepNoOwner"}', value: 1}
          - {labels: '{alertname="KeysweepStandbyBehind",instance="b"}', value: 1}

  - name: a cluster with a failover, a restore and one failed attempt of each kind
    interval: 5m
    input_series:
      - {series: 'keysweep_member_bucket_unavailable{job="keysweep",instance="a"}', values: 0x20}
      - {series: 'keysweep_cluster_missing_shards{job="keysweep",instance="a"}', values: 0 4 0x18}
      - {series: 'keysweep_cluster_unfollowed_shards{job="keysweep",instance="a"}', values: 0 8 6 4 2 0x15}
      - {series: 'keysweep_cluster_max_lag_seconds{job="keysweep",instance="a"}', values: 1x20}
      - {series: 'keysweep_cluster_isolated_members{job="keysweep",instance="a"}', values: 0 1 0x18}
      - {series: 'keysweep_cluster_failing_copies{job="keysweep",instance="a"}', values: 0 1 1 1 0x16}
      - {series: 'keysweep_cluster_failed_splits{job="keysweep",instance="a"}', values: 0 1 0x18}
    promql_expr_test:
      - expr: 'count_over_time(ALERTS{alertstate="firing"}[100m])'
        eval_time: 100m

  - name: a cluster with lasting failures, and a member without the bucket
    interval: 5m
    input_series:
      - {series: 'keysweep_member_bucket_unavailable{job="keysweep",instance="a"}', values: 1x9}
      - {series: 'keysweep_cluster_missing_shards{job="keysweep",instance="a"}', values: 4x9}
      - {series: 'keysweep_cluster_missing_shards{job="keysweep",instance="b"}', values: 4x9}
      - {series: 'keysweep_cluster_unfollowed_shards{job="keysweep",instance="b"}', values: 2x4 0x4}
      - {series: 'keysweep_cluster_max_lag_seconds{job="keysweep",instance="b"}', values: 0x4 100x4}
      - {series: 'keysweep_cluster_isolated_members{job="keysweep",instance="b"}', values: 1x9}
      - {series: 'keysweep_cluster_isolated_members{job="keysweep",instance="c"}', values: 1x9}
      - {series: 'keysweep_cluster_failing_copies{job="keysweep",instance="b"}', values: 1 1 0 1 1 0 1 1 0 1}
      - {series: 'keysweep_cluster_failed_splits{job="keysweep",instance="b"}', values: 1 0 0 1 0 0 1 0 0 1}
    promql_expr_test:
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="KeysweepClusterBucketUnavailable",instance="a"}', value: 1}
          - {labels: '{alertname="KeysweepClusterShardMissing",instance="b"}', value: 1}
          - {labels: '{alertname="KeysweepClusterFollowerMissing"}', value: 1}
          - {labels: '{alertname="KeysweepClusterMemberIsolated"}', value: 1}
          - {labels: '{alertname="KeysweepClusterCopyFailing"}', value: 1}
          - {labels: '{alertname="KeysweepClusterSplitFailing"}', value: 1}
