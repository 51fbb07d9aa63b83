# Prometheus alert rules for nodes that are scraped by jobs whose name starts with "keysweep".
# The durations suit the default 22 h interval. A "runbook" is a page of the release archive.
groups:
  - name: keysweep-availability
    rules:
      - alert: KeysweepDown
        expr: up{job=~"keysweep.*"} == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer, so its records are not repaired."

      - alert: KeysweepNotRunning
        expr: up{job=~"keysweep.*"} == 1 unless on (job, instance) (keysweep_keys or keysweep_replication_owner)
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} answers without keysweep metrics. On Kubo, the plugin is missing or disabled."
          runbook: docs/kubo.md

      - alert: KeysweepNotKeepingUp
        expr: keysweep_keeping_up == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.instance }} is not keeping up. Binding limit:
            {{ range printf "keysweep_binding_limit{job=%q,instance=%q} == 1" $labels.job $labels.instance | query }}{{ .Labels.limit }}{{ end }}.
          runbook: docs/operations.md#when-a-node-is-not-keeping-up

      # -1 means that the backlog does not shrink. That is normal for moments on a node that keeps up.
      - alert: KeysweepNotCatchingUp
        expr: keysweep_keeping_up == 0 and keysweep_catch_up_seconds < 0
        for: 2h
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is behind, and its backlog does not shrink."
          runbook: docs/operations.md#when-a-node-is-not-keeping-up

      # The series is absent while coverage is unknown, so the range bridges short gaps.
      - alert: KeysweepCoverageLow
        expr: last_over_time(keysweep_estimated_coverage_ratio[30m]) < 0.99 and keysweep_keys > 0
        for: 2h
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the keys of {{ $labels.instance }} are findable."
          runbook: docs/operations.md#when-a-node-is-not-keeping-up

      - alert: KeysweepCoverageUnknown
        expr: keysweep_keys > 0 unless keysweep_estimated_coverage_ratio
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot estimate its coverage: it is offline, or short of dials or connections."
          runbook: docs/operations.md#when-a-node-is-not-keeping-up

      - alert: KeysweepRecordLoss
        expr: keysweep_binding_limit{limit="record-loss"} == 1
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "Peers drop the records of {{ $labels.instance }} before its --record-ttl."
          runbook: docs/operations.md#when-a-node-is-not-keeping-up

      - alert: KeysweepStrategySyncFailed
        expr: keysweep_strategy_sync_failed == 1
        for: 3h
        labels: {severity: warning}
        annotations:
          summary: "The Kubo node {{ $labels.instance }} cannot list its keys. `ipfs provide stat` has the cause."
          runbook: docs/kubo.md#limits

  - name: keysweep-retrieval
    rules:
      - alert: KeysweepNotRetrievable
        expr: keysweep_retrieval_warnings > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Clients may fail to fetch what {{ $labels.instance }} announces: {{ $labels.code }}."
          runbook: docs/gateway.md#warnings

      - alert: KeysweepGatewayFailing
        expr: increase(keysweep_gateway_failed_fetches_total[15m]) > 0.1 * increase(keysweep_bitswap_sent_blocks_total[15m])
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The gateway of {{ $labels.instance }} does not return blocks that the node announces."
          runbook: docs/runbooks.md#a-cid-cannot-be-fetched

      - alert: KeysweepGatewayLacksBlocks
        expr: increase(keysweep_gateway_failed_samples_total[3h]) > 0.1 * increase(keysweep_gateway_sampled_blocks_total[3h])
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Over a tenth of the blocks that {{ $labels.instance }} samples cannot be fetched from its gateway."
          runbook: docs/runbooks.md#a-cid-cannot-be-fetched

      - alert: KeysweepGatewayCorruptBlocks
        expr: increase(keysweep_gateway_hash_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The gateway of {{ $labels.instance }} returns blocks with the wrong hash."
          runbook: docs/runbooks.md#a-cid-cannot-be-fetched

  - name: keysweep-bucket
    rules:
      - alert: KeysweepBucketUnavailable
        expr: keysweep_replication_waiting == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use its bucket, so it confirms and announces nothing. `keysweep stats` has the error."
          runbook: docs/bucket.md#an-outage-of-the-bucket

      - alert: KeysweepNoOwner
        expr: max by (peer_id) (keysweep_replication_owner) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No node holds the lease of {{ $labels.peer_id }}."
          runbook: docs/bucket.md#roles

      - alert: KeysweepStandbyBehind
        expr: keysweep_replication_lag_seconds > 60
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The standby {{ $labels.instance }} is {{ $value | humanizeDuration }} behind its bucket, so a failover would be slow."
          runbook: docs/bucket.md#roles

  # Every member reports the whole cluster, so a job should scrape one cluster. All but the first two alerts are per job.
  - name: keysweep-cluster
    rules:
      - alert: KeysweepClusterBucketUnavailable
        expr: keysweep_member_bucket_unavailable == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use the cluster's bucket. `keysweep cluster status` has the error."
          runbook: docs/cluster-runbooks.md#an-outage-of-the-bucket

      - alert: KeysweepClusterShardMissing
        expr: keysweep_cluster_missing_shards > 0 unless keysweep_member_bucket_unavailable == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no owner of {{ $value }} shards, so calls for their keys fail."
          runbook: docs/cluster-runbooks.md#a-lost-member

      - alert: KeysweepClusterFollowerMissing
        expr: max by (job) (keysweep_cluster_unfollowed_shards > 0 or keysweep_cluster_max_lag_seconds > 60)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A shard of {{ $labels.job }} has no current follower, so a failover would be slow."
          runbook: docs/cluster-runbooks.md#a-lost-member

      - alert: KeysweepClusterMemberIsolated
        expr: max by (job) (keysweep_cluster_isolated_members) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} members of {{ $labels.job }} are cut off from the others, and own no shard."
          runbook: docs/cluster-runbooks.md#a-member-that-is-cut-off

      # The ranges bridge the attempts. One failure counts for 10 minutes.
      - alert: KeysweepClusterCopyFailing
        expr: max by (job) (max_over_time(keysweep_cluster_failing_copies[10m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A member of {{ $labels.job }} cannot restore its shards. `keysweep cluster status` names it."
          runbook: docs/cluster-runbooks.md#a-full-disk

      - alert: KeysweepClusterSplitFailing
        expr: max by (job) (max_over_time(keysweep_cluster_failed_splits[20m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A split of {{ $labels.job }} keeps failing. `keysweep cluster status` has the error."
          runbook: docs/cluster-runbooks.md#a-full-disk

  - name: keysweep-capacity
    rules:
      - alert: KeysweepRefusingKeys
        expr: increase(keysweep_refused_keys_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses new keys."
          runbook: docs/operations.md#when-a-node-is-not-keeping-up

      - alert: KeysweepNearCapacity
        expr: keysweep_keys / (keysweep_capacity_keys >= 0) > 0.8
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of the keys that it can keep findable."
          runbook: docs/operations.md#sizing

      - alert: KeysweepSyncStalled
        expr: >-
          keysweep_sync_running == 1
          and changes(keysweep_sync_listed_keys[10m]) == 0
          and changes(keysweep_sync_phase_progress_ratio[10m]) == 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "A sync on {{ $labels.instance }} makes no progress, and blocks other syncs."
          runbook: docs/operations.md#when-a-node-is-not-keeping-up

  - name: keysweep-data
    rules:
      # Fires for a day after a new peer ID appears, unless the earlier one is restored.
      - alert: KeysweepPeerIDChanged
        expr: >-
          (keysweep_identity_info unless last_over_time(keysweep_identity_info[7d] offset 1d))
          and on (job, instance) count by (job, instance) (last_over_time(keysweep_identity_info[8d])) > 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has the new peer ID {{ $labels.peer_id }}. Its data directory may be lost."
          runbook: docs/runbooks.md#a-lost-disk

      - alert: KeysweepPeerIDShared
        expr: count by (peer_id) (keysweep_identity_info) > 1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes run with the peer ID {{ $labels.peer_id }}. Stop all but one."
          runbook: docs/runbooks.md#adding-a-node

      # After an intended removal, silence this alert for the 3 days of its range.
      - alert: KeysweepKeysCollapsed
        expr: keysweep_keys / max_over_time(keysweep_keys[3d]) < 0.5
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has only {{ $value | humanizePercentage }} of its recent key count."
          runbook: docs/runbooks.md#a-lost-disk

      - alert: KeysweepStale
        expr: keysweep_stale == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is stale, and announces nothing. `keysweep stats` says why and what to do."
          runbook: docs/lost-machine.md#a-stale-node

      - alert: KeysweepDiskErrors
        expr: increase(keysweep_disk_errors_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} returns errors."
          runbook: docs/runbooks.md#a-lost-disk

      - alert: KeysweepDiskDamage
        expr: keysweep_damaged_ranges > 0
        labels: {severity: critical}
        annotations:
          summary: "The keystore of {{ $labels.instance }} is damaged, and saved keys may be missing. A complete sync heals it."
          runbook: docs/runbooks.md#a-lost-disk
