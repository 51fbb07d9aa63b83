description: 14 nodes, 20,000 peers and 313 million keys for 82 minutes, on many machines
# Apply from outside, in minutes from the start of simulated time: power loss on nodes at 14,
# a tenth of the peer machines destroyed at 32, and a partition from 40 to 46.
extends: [base/reference.yaml]
compression: 60
duration: 82h
network:
  peers: 20_000
  rtt: {median: 20ms}
nodes: {count: 14, max_dial_rate: 4000}
oracle: {sample_keys: 28_000, profile: true}
traffic:
  - {name: archive, keys: 21_500_000, batch_sizes: [20_000]}
  # 40,000 keys/s for 5 minutes.
  - {name: burst, nodes: [0], keys: 12_000_000, start: 24h, duration: 5h, batch_sizes: [100]}
  - {name: uploads, keys: 30_000, start: 8h, duration: 52h, batch_sizes: [1, 10]}
  - {name: deletions, operation: remove, from: archive, keys: 500_000, start: 12h, duration: 48h, batch_sizes: [1, 100, 1000]}
events:
  - {at: 6h, action: pause, nodes: [13], duration: 49h}
  - {at: 56h, action: kill, duration: 5m}
windows:
  - {name: load, end: 14h}
  - {name: power-loss, start: 14h, end: 24h}
  - {name: burst, start: 24h, end: 32h}
  - {name: departure, start: 32h, end: 40h}
  - {name: partition, start: 40h, end: 46h}
  - {name: heal, start: 46h, end: 55h}
  - {name: restart, start: 55h, end: 70h}
  - {name: steady, start: 70h, end: 82h}
expect:
  saved_keys: {min: 300_000_000}
  simulator_lag_graces: {max: 0.25}
  snapshot_gap_graces: {max: 0.35}
