# A size for 2 cores: an interval takes 44 s and the grace 4 s.
compression: 1800
network:
  peers: 120
  rtt: {median: 1ms}
nodes: {dial_timeout: 1s, rpc_timeout: 1s}
oracle: {sample_keys: 1000, snapshots_per_interval: 50}
traffic:
  - {name: archive, keys: 5000}
expect:
  snapshot_gap_graces: {max: 0.72}
