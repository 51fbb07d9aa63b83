# In a network of under 16 peers, one peer without its records makes every key unfindable.
description: One of nine peers keeps returning with an empty store
mode: virtual
seed: 2037
duration: 59h
oracle: {sample_keys: 200, snapshots_per_interval: 44, allow_exceptions: true}
network:
  peers: 9
  rtt: {median: 20ms, sigma: 0.5}
  classes:
    - {share: 0.1, uptime: 1h, downtime: 1h, loses_records: true}
traffic:
  - {name: archive, keys: 500}
