description: A small fleet with half batch peers, removes and a simultaneous restart, for 17 minutes
extends: [fleet.yaml]
compression: 120
duration: 34h
network: {peers: 800, batch_share: 0.5}
oracle: {sample_keys: 7000}
traffic:
  - {name: archive, keys: 100_000, batch_sizes: [20_000]}
  - {name: burst, nodes: [0], keys: 200_000, start: 24h, duration: 5h, batch_sizes: [100]}
  - {name: uploads, keys: 3000, start: 4h, duration: 24h, batch_sizes: [1, 10]}
  - {name: deletions, operation: remove, from: archive, keys: 10_000, start: 4h, duration: 24h, batch_sizes: [1, 100, 1000]}
events:
  - {at: 7h, action: kill, duration: 5m}
expect:
  saved_keys: {min: 1_500_000}
