extends: [../datasets.yaml, ../base/ci.yaml]
oracle: {sample_keys: 4000}
traffic:
  - {name: archive, keys: 1000}
  - {name: files, operation: datasets, keys: 3000, duration: 21h, batch_sizes: [10]}
