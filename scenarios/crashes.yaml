description: Provides and removes of the same keys race with transfers and SIGKILL
extends: [base/reference.yaml]
duration: 48h
oracle: {sample_keys: 20_000}
traffic:
  - {name: archive, keys: 100_000}
  - {name: uploads, keys: 100_000, duration: 21h, batch_sizes: [1, 10, 100]}
  - {name: races, operation: mixed, from: archive, zipf: 1.1, keys: 100_000, start: 1h, duration: 20h, batch_sizes: [1, 20]}
  - {name: deletions, operation: remove, from: uploads, keys: 50_000, start: 1m, duration: 20h, batch_sizes: [1, 100]}
  - {name: returns, from: uploads, keys: 20_000, start: 2m, duration: 20h, batch_sizes: [1, 100]}
events:
  - {at: 3h, action: kill, duration: 1m, repeat: 9, every: 1h53m}
