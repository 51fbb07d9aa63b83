description: A backlog that only the overhead of lookups prolongs refuses no call
mode: virtual
seed: 1450
duration: 10h
network: {peers: 341, undialable_share: 0.1, rtt: {median: 60ms, sigma: 0.5}}
nodes: {max_bandwidth: 29}
oracle: {sample_keys: 600, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 413, duration: 10m40s, batch_sizes: [20]}
  - {name: uploads, keys: 202, start: 1h22m, duration: 6h11m, batch_sizes: [1]}
