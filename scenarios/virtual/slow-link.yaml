description: One call whose keys need 5 hours of a link that the node was not told about
extends: [../base/reference.yaml, ../base/virtual.yaml]
duration: 26h
network: {peers: 1000}
nodes: {link_bandwidth: 10_000}
traffic:
  - {name: archive, keys: 10_000}
  - {name: burst, keys: 92_000, start: 4h, batch_sizes: [92_000]}
