description: The CPU time of a node with 122,000 records per peer, 100 ms RTTs, 5% churn and a trickle of uploads
# A 120th of the peers and keys of real-time.yaml at 120 times its compression,
# so records, visits and calls arrive at the same real rates.
extends: [base/reference.yaml]
compression: 240
duration: 30h
network:
  peers: 500
  kind: lightweight
  rtt: {median: 100ms}
# A cap below the peer count makes most visits dial, as they do among 60,000 peers.
nodes: {max_connections: 128}
oracle: {sample_keys: 3000, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 2_900_000, batch_sizes: [50_000]}
  - {name: uploads, keys: 20_000, start: 4h, duration: 26h, batch_sizes: [1, 10]}
windows:
  - {name: steady, start: 22h, end: 30h, expect: {min_findable_share: {min: 0.99}}}
