description: Removed keys return just before their earlier records expire, and the link needs hours for them
mode: virtual
duration: 54h
network: {peers: 40, rtt: {median: 100ms, sigma: 0.5}}
nodes: {max_bandwidth: 100}
oracle: {sample_keys: 1000, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 600}
  - {name: deletions, operation: remove, from: archive, keys: 600, start: 5h, batch_sizes: [600]}
  - {name: returns, from: archive, keys: 600, start: 47h50m, batch_sizes: [600]}
expect: {regressed_keys: {max: 0}}
