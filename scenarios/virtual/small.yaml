description: A run of a second or two, which the tests repeat with different seeds and faults
extends: [../base/reference.yaml, ../base/virtual.yaml]
duration: 34h
network: {peers: 60}
nodes: {max_connections: 16, max_dial_rate: 10}
oracle: {snapshots_per_interval: 22}
traffic:
  - {name: archive, keys: 200}
  - {name: races, operation: mixed, from: archive, zipf: 1.1, keys: 300, start: 1h, duration: 10h, batch_sizes: [1, 5]}
