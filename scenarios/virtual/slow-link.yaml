description: One call whose keys need 5 hours of a link that the node was not told about
extends: [../base/reference.yaml, ../base/virtual.yaml]
duration: 26h
network: {peers: 200}
nodes: {link_bandwidth: 1600}
traffic:
  - {name: archive, keys: 1000}
  - {name: burst, keys: 15_000, start: 4h, batch_sizes: [15_000]}
