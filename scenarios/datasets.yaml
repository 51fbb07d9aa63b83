description: Overlapping datasets are replaced and removed while the node is killed
extends: [base/reference.yaml]
duration: 48h
oracle: {sample_keys: 20_000}
traffic:
  - {name: archive, keys: 5000}
  - {name: collections, operation: datasets, keys: 15_000, duration: 21h, batch_sizes: [1500]}
  - {name: files, operation: datasets, keys: 5000, duration: 21h, batch_sizes: [20]}
events:
  - {at: 3h, action: kill, duration: 1m, repeat: 9, every: 1h53m}
