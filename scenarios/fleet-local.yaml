description: 14 daemons and 300 peers for two 220 s intervals, with churn and a simultaneous restart
compression: 360
duration: 44h
network: {peers: 300, churn: 0.05, refusing_share: 0.5}
nodes: {count: 14, dial_timeout: 3s, rpc_timeout: 3s}
oracle: {sample_keys: 7000, snapshots_per_interval: 50}
traffic:
  - {name: archive, keys: 10_000}
  - {name: burst, nodes: [0], keys: 40_000, start: 6h, duration: 2h, batch_sizes: [100]}
  - {name: uploads, keys: 1000, start: 10h, duration: 4h, batch_sizes: [1, 100]}
  - {name: deletions, operation: remove, from: archive, keys: 1000, start: 10h, duration: 4h, batch_sizes: [1, 100]}
events:
  - {at: 12h, action: kill, duration: 5m}
expect:
  simulator_lag_graces: {max: 0.25}
  snapshot_gap_graces: {max: 0.47}
