extends: [../crashes.yaml, ../base/ci.yaml]
oracle: {sample_keys: 4000}
traffic:
  - {name: archive, keys: 2000}
  - {name: uploads, keys: 2000, duration: 21h, batch_sizes: [1, 2]}
  - {name: races, operation: mixed, from: archive, zipf: 1.1, keys: 20_000, start: 1h, duration: 20h, batch_sizes: [1, 5]}
  - {name: deletions, operation: remove, from: uploads, keys: 1000, start: 1m, duration: 20h, batch_sizes: [1, 5]}
  - {name: returns, from: uploads, keys: 400, start: 2m, duration: 20h, batch_sizes: [1, 5]}
