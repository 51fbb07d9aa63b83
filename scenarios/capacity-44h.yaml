description: A node with an interval of 44 h fills its link until it refuses keys
# 128,400 keys are 3.3 billion per Gbit/s.
extends: [virtual/capacity-on-a-link.yaml]
duration: 120h
interval: 44h
oracle: {snapshots_per_interval: 88}
traffic:
  - {name: archive, keys: 60_000, batch_sizes: [10_000]}
  - {name: growth, keys: 90_000, start: 10h, duration: 60h, batch_sizes: [200]}
expect: {refused_share: {}, saved_keys: {min: 128_400}}
