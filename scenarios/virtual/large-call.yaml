description: Old keys stay findable behind one call that needs 5 hours of max_bandwidth, also with two connections
extends: [../base/reference.yaml, ../base/virtual.yaml]
duration: 17h
network: {peers: 200}
nodes: {max_bandwidth: 1600}
oracle: {sample_keys: 3000, snapshots_per_interval: 220}
traffic:
  - {name: archive, keys: 1000}
  - {name: burst, keys: 15_000, start: 4h, batch_sizes: [15_000]}
compare:
  set: [nodes.max_connections=2]
