description: P2 holds at 5% hourly churn with a dial rate that allows 30 dials per peer and interval
extends: [../base/reference.yaml, ../base/virtual.yaml]
duration: 66h
network: {peers: 1000}
nodes: {max_dial_rate: 0.379}
oracle: {sample_keys: 2000}
traffic:
  - {name: archive, keys: 30_000}
