description: The records per key and the dials per peer at 5% uniform hourly churn
extends: [../base/reference.yaml, ../base/virtual.yaml]
duration: 88h
network: {peers: 1000}
oracle: {sample_keys: 2000, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 20_000}
windows:
  - {start: 44h, end: 88h, expect: {records_per_key: {max: 40}, dials_per_peer: {max: 70}}}
