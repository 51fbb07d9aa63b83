description: Three times the ingest that the bandwidth limit can announce
extends: [base/reference.yaml]
duration: 66h
# 5 MB/s announces 2,560 keys/s, at 21 records of 93 bytes a key. The flood offers 7,800.
nodes: {max_bandwidth: 5_000_000}
oracle: {sample_keys: 100_000}
traffic:
  - {name: archive, keys: 100_000}
  - {name: flood, keys: 15_000_000, start: 2h, duration: 63h50m, batch_sizes: [1, 100, 2000]}
  - {name: deletions, operation: remove, from: archive, keys: 20_000, start: 30h, duration: 20h, batch_sizes: [100]}
expect:
  failed_keys: {max: 0}
  refused_share: {min: 0.66}
  rss_growth: {min: -0.2, max: 0.2}
