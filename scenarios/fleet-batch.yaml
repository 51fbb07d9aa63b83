description: 14 nodes, 1,600 peers of which half are batch peers, and 6 million keys for 34 minutes, on many machines
extends: [fleet.yaml]
duration: 34h
network: {peers: 1600, batch_share: 0.5}
oracle: {sample_keys: 7000, profile: false}
windows: []
traffic:
  - {name: archive, keys: 400_000, batch_sizes: [20_000]}
  - {name: burst, nodes: [0], keys: 800_000, start: 14h, duration: 5h, batch_sizes: [100]}
  - {name: uploads, keys: 3000, start: 4h, duration: 28h, batch_sizes: [1, 10]}
  - {name: deletions, operation: remove, from: archive, keys: 20_000, start: 4h, duration: 28h, batch_sizes: [1, 100, 1000]}
events:
  - {at: 28h, action: kill, duration: 5m}
expect:
  saved_keys: {min: 6_000_000}
