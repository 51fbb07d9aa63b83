description: A burst of small calls on a slow link makes no peer count as slow
mode: virtual
seed: 2611
duration: 6h
network:
  peers: 141
  churn: 0.005
  undialable_share: 0.05
  refusing_share: 0
  rtt: {median: 180ms, sigma: 0.5}
  classes: [{share: 0.09, slowdown: 5.6}, {share: 0.1, prefix: "1010"}]
nodes: {link_bandwidth: 171}
oracle: {sample_keys: 600, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 351, duration: 2s, batch_sizes: [17]}
  - {name: uploads, keys: 60, start: 22m, duration: 5h, batch_sizes: [1]}
expect:
  refused_share: {max: 0}
