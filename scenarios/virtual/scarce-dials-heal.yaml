# The peers that join during the partition have never answered the node, and few dials are left to retry them.
description: Half of the peers return from a long partition while dials are scarce
mode: virtual
seed: 2229
duration: 30h
oracle: {sample_keys: 600, snapshots_per_interval: 44, allow_exceptions: true}
network:
  peers: 217
  churn: 0.05
  rtt: {median: 260ms, sigma: 0.5}
  classes:
    - {share: 0.14, uptime: 8h, downtime: 40m, loses_records: true}
traffic:
  - {name: archive, keys: 2000}
events:
  - {at: 5h, action: partition, share: 0.46, duration: 12h}
nodes: {max_dial_rate: 0.09}
