description: A third of the peers are slow, and keys are removed all the time
extends: [../base/reference.yaml, ../base/virtual.yaml]
duration: 60h
network:
  peers: 200
  classes:
    - {share: 0.33, record_rate: 0.5}
oracle: {sample_keys: 1500}
traffic:
  - {name: archive, keys: 10_000}
  - {name: deletions, operation: remove, from: archive, keys: 2000, start: 1h, duration: 58h, batch_sizes: [1]}
