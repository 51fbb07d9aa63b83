description: At 40,000 keys/s for 15 minutes, keys are findable within 10 minutes
extends: [../base/reference.yaml, ../base/virtual.yaml]
duration: 4h
oracle: {sample_keys: 30_000, snapshots_per_interval: 660}
traffic:
  - {name: archive, keys: 300_000}
  - {name: burst, keys: 36_000_000, start: 3h, duration: 15m}
expect:
  findable_p99_seconds: {max: 600}
  refused_share: {max: 0}
