description: One interval in 20 s on a static network, with new keys and removes
compression: 3960
duration: 22h
network: {peers: 100}
oracle: {sample_keys: 2000, snapshots_per_interval: 20}
traffic:
  - {name: archive, keys: 10_000}
  - {name: uploads, keys: 2000, start: 4h, duration: 6h, batch_sizes: [1, 100]}
  - {name: deletions, operation: remove, from: archive, keys: 1000, start: 12h}
expect:
  final_incomplete_keys: {max: 0}
