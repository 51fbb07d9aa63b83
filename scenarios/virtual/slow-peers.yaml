description: Peers that take four seconds a record, and far more keys than newcomers can take in time
extends: [../base/reference.yaml, ../base/virtual.yaml]
duration: 50h
network:
  peers: 200
  classes:
    - {share: 1, record_rate: 0.25}
traffic:
  - {name: archive, keys: 1000}
  - {name: flood, keys: 30_000, start: 4h, duration: 30h, batch_sizes: [100]}
expect:
  saved_keys: {min: 1800}
