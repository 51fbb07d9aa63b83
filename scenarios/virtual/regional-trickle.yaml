description: A trickle of keys in one region, with four dials per peer and interval
mode: virtual
seed: 317
duration: 57h36m0s
oracle: {sample_keys: 600, snapshots_per_interval: 44, allow_exceptions: true}
network:
  peers: 126
  churn: 0.035
  undialable_share: 0.1
  refusing_share: 0
  batch_share: 0.3
  rtt: {median: 80ms, sigma: 0.5}
traffic:
  - {name: archive, keys: 45759, duration: 2h37m37s, batch_sizes: [2287]}
  - {name: uploads, keys: 162, start: 4m0s, duration: 43h35m0s, batch_sizes: [1], prefix: "0000"}
  - {name: deletions, operation: remove, from: archive, keys: 5880, start: 3h11m0s, duration: 54h25m0s, batch_sizes: [1, 100]}
events:
  - {at: 24h8m0s, action: slow_peers, share: 0.32, duration: 7h8m0s, record_latency: 9ms}
nodes: {max_dial_rate: 0.00726}
