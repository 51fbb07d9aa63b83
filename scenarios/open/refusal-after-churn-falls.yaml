description: After the churn falls, the node refuses keys that would leave its link under half utilized
mode: virtual
duration: 30h
network: {peers: 100, churn: 0.05, rtt: {median: 60ms, sigma: 0.5}}
nodes: {max_bandwidth: 100}
oracle: {sample_keys: 200, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 1500, duration: 20h, batch_sizes: [10]}
  - {name: uploads, keys: 100, start: 22h, duration: 6h, batch_sizes: [5]}
events: [{at: 21h, action: churn, share: 0}]
