extends: [../overload.yaml, ../base/ci.yaml]
# 2 MB/s announces 1,020 keys/s. The flood offers 3,150.
nodes: {max_bandwidth: 2_000_000}
oracle: {sample_keys: 25_000}
traffic:
  - {name: archive, keys: 3000}
  - {name: flood, keys: 400_000, start: 2h, duration: 63h30m, batch_sizes: [1, 20, 200]}
  - {name: deletions, operation: remove, from: archive, keys: 1000, start: 30h, duration: 20h, batch_sizes: [20]}
