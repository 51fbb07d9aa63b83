description: The bytes of queries count toward the measured rate of a link
mode: virtual
duration: 20h
network: {peers: 250, undialable_share: 0.1, rtt: {median: 60ms, sigma: 0.5}}
nodes: {link_bandwidth: 30}
oracle: {sample_keys: 600, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 400, duration: 8m, batch_sizes: [200]}
  - {name: uploads, keys: 180, start: 12h, duration: 8h, batch_sizes: [1]}
expect:
  refused_share: {max: 0}
