extends: [../virtual/fleet-node.yaml]
network: {peers: 2500}
nodes: {max_connections: 64, max_dial_rate: 8.25, link_bandwidth: 12_500}
oracle: {sample_keys: 2500}
traffic:
  - {name: archive, keys: 125_000, duration: 90m}
  - {name: uploads, keys: 200, start: 8h, duration: 2h50m, batch_sizes: [1, 10]}
