description: A link so slow that the probes alone take a sixth of it
mode: virtual
seed: 249
duration: 51h32m0s
oracle: {sample_keys: 600, snapshots_per_interval: 44, allow_exceptions: true}
network:
  peers: 39
  churn: 0
  undialable_share: 0.1
  refusing_share: 0.33
  batch_share: 0
  rtt: {median: 220ms, sigma: 0.5}
  classes:
    - {share: 0.09, slowdown: 4.5}
    - {share: 0.15, record_rate: 10.4}
    - {share: 0.03, uptime: 10h24m0s, downtime: 1h15m0s, loses_records: false}
traffic:
  - {name: archive, keys: 470, duration: 1h10m48s, batch_sizes: [23]}
  - {name: uploads, keys: 305, start: 17h16m0s, duration: 34h16m0s, batch_sizes: [1, 10]}
  - {name: burst, keys: 309, start: 7h52m0s, duration: 7m0s, batch_sizes: [309]}
events:
  - {at: 9h36m0s, action: depart, share: 0.17}
nodes: {max_bandwidth: 19}
