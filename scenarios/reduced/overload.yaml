extends: [../virtual/overload.yaml]
network: {peers: 1000}
nodes: {max_bandwidth: 700}
oracle: {sample_keys: 20_000}
traffic:
  - {name: archive, keys: 1670, batch_sizes: [20]}
  - {name: flood, keys: 250_000, start: 2h, duration: 63h50m, batch_sizes: [1, 10, 100]}
  - {name: deletions, operation: remove, from: archive, keys: 330, start: 30h, duration: 20h, batch_sizes: [10]}
