description: Far more holders of some keys leave than join, so the floor depends on peers that got them as spares
mode: virtual
seed: 858
duration: 57h24m0s
oracle: {sample_keys: 600, snapshots_per_interval: 44, allow_exceptions: true}
network:
  peers: 338
  churn: 0.035
  undialable_share: 0.1
  refusing_share: 0
  batch_share: 0
  rtt: {median: 40ms, sigma: 0.5}
  classes:
    - {share: 0.03, uptime: 2h14m0s, downtime: 6m0s, loses_records: false}
    - {share: 0.20, record_rate: 6.8}
    - {share: 0.03, record_rate: 557, resets_streams: true}
traffic:
  - {name: archive, keys: 6024, duration: 20m59s, batch_sizes: [301]}
  - {name: deletions, operation: remove, from: archive, keys: 439, start: 2h21m0s, duration: 55h3m0s, batch_sizes: [1, 100]}
