# The reference conditions, with the timing for real sockets at 120x.
compression: 120
network:
  peers: 5000
  churn: 0.05
  undialable_share: 0.1
  refusing_share: 0.5
  rtt: {median: 10ms, sigma: 0.5}
  classes:
    - {share: 0.05, slowdown: 10}
nodes: {max_dial_rate: 2000, dial_timeout: 3s, rpc_timeout: 3s}
traffic:
  - {name: archive, keys: 300_000}
expect:
  simulator_lag_graces: {max: 0.5}
  snapshot_gap_graces: {max: 0.6}
