description: The catch-up after 12 hours offline does not starve repair on a saturated link
extends: [../base/reference.yaml, ../base/virtual.yaml]
duration: 70h
network: {peers: 45}
nodes: {link_bandwidth: 1600}
oracle: {sample_keys: 1000}
traffic:
  - {name: archive, keys: 16_000, batch_sizes: [16_000]}
events:
  - {at: 26h, action: offline, duration: 12h}
compare:
  set: [network.peers=200, network.batch_share=0.5]
