description: One mass departure does not lower the capacity as lasting churn would
mode: virtual
duration: 22h
network: {peers: 60, rtt: {median: 60ms, sigma: 0.5}}
nodes: {max_bandwidth: 40}
oracle: {sample_keys: 600, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 700, duration: 1s, batch_sizes: [700]}
  - {name: uploads, keys: 70, start: 17h, duration: 5h, batch_sizes: [1]}
events:
  - {at: 13h, action: depart, share: 0.25}
expect:
  refused_share: {max: 0}
