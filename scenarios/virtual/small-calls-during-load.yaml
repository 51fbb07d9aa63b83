description: 20 keys are accepted, and findable within a minute, while a bulk load fills max_bandwidth
mode: virtual
duration: 10h
network: {peers: 300, rtt: {median: 100ms, sigma: 0.5}}
nodes: {max_bandwidth: 75_000}
oracle: {sample_keys: 90_000, snapshots_per_interval: 22}
traffic:
  - {name: archive, keys: 900_000}
  - {name: uploads, keys: 60, start: 5m, duration: 36m, batch_sizes: [20]}
expect:
  refused_share: {max: 0}
  findable_p99_seconds: {max: 60}
compare:
  set: [nodes.max_bandwidth=750000, duration=4h]
