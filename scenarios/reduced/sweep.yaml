# With fewer peers, a tenth of the interval has too few slots for the expected evenness.
extends: [../virtual/sweep.yaml]
network: {peers: 5000}
oracle: {sample_keys: 2000, snapshots_per_interval: 22}
traffic:
  - {name: archive, keys: 100_000}
