# A peer is visited about every 8 hours, so only audits show that records are being lost.
description: Stats allow for peers that restart unseen
mode: virtual
seed: 1808
duration: 26h
oracle: {sample_keys: 2000, snapshots_per_interval: 44, allow_exceptions: true}
network:
  peers: 500
  undialable_share: 0.1
  rtt: {median: 160ms, sigma: 0.5}
  classes:
    - {share: 0.25, uptime: 3h, downtime: 5m, loses_records: true}
traffic:
  - {name: archive, keys: 2000}
nodes: {max_dial_rate: 0.03}
