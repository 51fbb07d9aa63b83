description: A node on 45 peers takes all keys that its link can sustain, and then has a whole sweep to catch up
extends: [../base/reference.yaml, ../base/virtual.yaml]
duration: 90h
network: {peers: 45}
nodes: {link_bandwidth: 1600}
traffic:
  - {name: archive, keys: 1000}
  - {name: flood, keys: 40_000, start: 3h, duration: 40h, batch_sizes: [100]}
events:
  - {at: 45h, action: clock_jump, offset: 50h}
