description: 3 nodes and 20,000 peers for 3 minutes, with the peers spread over 1,000 machines
extends: [fleet.yaml]
compression: 90
duration: 4h30m
nodes: {count: 3}
oracle: {sample_keys: 15_000, profile: false}
windows: []
traffic:
  - {name: archive, keys: 1_000_000, batch_sizes: [10_000]}
  - {name: uploads, keys: 1000, start: 2h, duration: 2h, batch_sizes: [1, 10]}
  - {name: deletions, operation: remove, from: archive, keys: 20_000, start: 2h, duration: 2h, batch_sizes: [1, 100, 1000]}
events: []
expect:
  saved_keys: {min: 2_900_000}
