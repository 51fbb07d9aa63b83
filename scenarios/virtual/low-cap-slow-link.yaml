description: With two connections the node measures its slow link, and refuses the keys that it cannot sustain
mode: virtual
duration: 10h
network: {peers: 45, rtt: {median: 100ms, sigma: 0.5}}
nodes: {link_bandwidth: 80, max_connections: 2}
oracle: {sample_keys: 200, snapshots_per_interval: 22}
traffic:
  - {name: archive, keys: 100}
  - {name: flood, keys: 3000, start: 1h, duration: 9h, batch_sizes: [20]}
expect: {saved_keys: {max: 2500}}
