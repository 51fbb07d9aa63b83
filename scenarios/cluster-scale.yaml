description: One provider on 14 members and 60,000 peers in real time, with a load of 100 million keys, a lost member and a burst of 400,000 keys/s
# The work is the same for any cluster.members, so two runs show how the rates grow. Of 4 members each needs 5 GB of disk.
extends: [base/measured-peers.yaml]
duration: 90m
until: end
cluster: {members: 14, shards: 64, bucket_latency: 30ms}
nodes: {link_bandwidth: 125_000_000}
oracle: {sample_keys: 30_000, snapshots_per_interval: 10_000, due_after: 5m, profile: true}
# The end is a time, because an overloaded cluster would take the late calls of the burst for as long as it needs.
milestones:
  - {name: loaded, findable: 0.99}
  - {name: end, after: loaded, at: 3m20s}
traffic:
  - {name: archive, keys: 100_000_000, batch_sizes: [50_000]}
  # 10,000 keys/s, at which a call's latency shows the failover and not a queue.
  - {name: paced, keys: 1_200_000, after: loaded, duration: 2m, batch_sizes: [100]}
  - {name: deletions, operation: remove, from: archive, keys: 50_000, after: loaded, duration: 2m, batch_sizes: [1, 100, 1000]}
  - {name: burst, keys: 24_000_000, after: loaded, start: 2m10s, duration: 1m, batch_sizes: [100]}
events:
  - {after: loaded, at: 1m, action: destroy, members: [1]}
windows:
  - {name: load, until: loaded, stream: archive}
  # A call that began up to 10 s before the loss may wait for the failover.
  - {name: paced, after: loaded, end: 50s, stream: paced, expect: {call_p99_seconds: {max: 1}, member_imbalance: {max: 1.25}}}
  - {name: loss, after: loaded, start: 50s, end: 2m, stream: paced, expect: {max_call_seconds: {max: 20}}}
  - {name: burst, after: loaded, start: 2m10s, end: 3m10s, stream: burst, expect: {ingest_rate: {min: 390_000}, call_p99_seconds: {max: 1}, member_imbalance: {max: 1.25}}}
