description: 14 nodes and 1.3 billion keys on 60,000 peers at 10x, which gives the reference archive's real record rates
# Cap each node's link at 1 Gbit/s from outside. In minutes from the start of simulated time: destroy an eighth of the peer
# machines at 38, cut the power of three nodes at 44, and partition another eighth from 46 to 52.
extends: [base/measured-peers.yaml]
compression: 10
duration: 11h40m
seed: 5110
network:
  rtt: {median: 20ms, sigma: 0.5}
  classes:
    - {share: 0.55, record_rate: 53_000, trim_after: 12s}
    - {share: 0.35, record_rate: 29_000, trim_after: 12s}
    - {share: 0.02, record_rate: 744, trim_after: 12s}
    - {share: 0.03, record_rate: 124_000}
    - {share: 0.05, slowdown: 10}
nodes: {count: 14, link_bandwidth: 125_000_000, max_dial_rate: 2000, dial_timeout: 3s, rpc_timeout: 3s}
oracle: {sample_keys: 42_000, snapshots_per_interval: 330, profile: true}
traffic:
  - {name: archive, keys: 90_000_000, batch_sizes: [50_000]}
  # 40,000 keys per real second for 5 minutes.
  - {name: burst, nodes: [0, 1, 2, 3], keys: 12_000_000, start: 6h, duration: 50m, batch_sizes: [100]}
  - {name: uploads, nodes: [0, 1, 4, 5, 6, 7, 8], keys: 30_000, start: 30m, duration: 11h, batch_sizes: [1, 10]}
  - {name: deletions, operation: remove, from: archive, nodes: [0, 1, 4, 5, 6, 7, 8], keys: 200_000, start: 3h, duration: 8h, batch_sizes: [1, 100, 1000]}
windows:
  - {name: load, start: 0s, end: 5h}
  - {name: steady, start: 5h, end: 6h}
  - {name: burst, start: 6h, end: 6h50m, stream: burst}
  - {name: recovery, start: 6h50m, end: 10h40m}
  - {name: end, start: 10h40m, end: 11h40m}
expect:
  simulator_lag_graces: {max: 0.25}
