description: Single keys on an idle node are findable within 3 s
extends: [../base/reference.yaml, ../base/virtual.yaml]
duration: 12h
oracle: {sample_keys: 60_000, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 120_000}
  - {name: uploads, keys: 2000, start: 4h, duration: 7h, batch_sizes: [1]}
expect:
  findable_p99_seconds: {max: 3}
