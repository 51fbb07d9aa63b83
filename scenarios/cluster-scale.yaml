description: One provider on 14 members and 60,000 peers in real time, with a load of 200 million keys and a member lost at 400,000 keys/s
# The work is the same for any cluster.members, so two runs show how the rates grow. Of 4 members each needs 9 GB of disk.
extends: [base/measured-peers.yaml]
duration: 90m
until: end
cluster: {members: 14, shards: 64, bucket_latency: 30ms}
nodes: {link_bandwidth: 125_000_000}
oracle: {sample_keys: 30_000, snapshots_per_interval: 10_000, due_after: 5m, profile: true}
milestones:
  - {name: loaded, findable: 0.99}
  - {name: ingested, after: loaded, at: 4m, findable: 0.999}
  - {name: end, after: ingested, at: 3m}
traffic:
  - {name: archive, keys: 200_000_000, batch_sizes: [50_000]}
  - {name: burst, keys: 72_000_000, after: loaded, duration: 3m, batch_sizes: [100]}
  - {name: deletions, operation: remove, from: archive, keys: 200_000, after: loaded, duration: 3m, batch_sizes: [1, 100, 1000]}
events:
  - {after: loaded, at: 90s, action: destroy, members: [1]}
windows:
  - {name: load, until: loaded, stream: archive}
  # A call that began up to 10 s before the loss may wait for the failover.
  - {name: burst, after: loaded, end: 80s, stream: burst, expect: {ingest_rate: {min: 390_000}, call_p99_seconds: {max: 1}, member_imbalance: {max: 1.25}}}
  - {name: loss, after: loaded, start: 80s, end: 3m, stream: burst, expect: {max_call_seconds: {max: 20}}}
  - {name: recovery, after: loaded, start: 3m, until: end, expect: {member_imbalance: {max: 1.25}}}
