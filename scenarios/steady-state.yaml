description: The CPU time of a node with 122,000 records per peer, 100 ms RTTs and 5% churn, without and with a trickle of uploads
# A 30th of the peers and keys of real-time.yaml at 30 times its compression,
# so records, visits and calls arrive at the same real rates. The peers far exceed the cap, so visits dial.
extends: [base/reference.yaml]
compression: 60
duration: 13h
network:
  peers: 2000
  kind: lightweight
  rtt: {median: 100ms}
oracle: {sample_keys: 3000, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 11_600_000, batch_sizes: [50_000]}
  - {name: uploads, keys: 13_500, start: 8h30m, duration: 4h30m, batch_sizes: [1, 10]}
windows:
  - {name: quiet, start: 5h30m, end: 8h35m, expect: {min_findable_share: {min: 0.99}}}
  # The dials for new keys reach their full spacing within two hours.
  - {name: trickle, start: 10h30m, end: 13h, expect: {min_findable_share: {min: 0.99}}}
