description: Half of the peers leave while one of two nodes is killed, as in the test of external faults
mode: virtual
duration: 32h
network: {peers: 30, rtt: {median: 100ms, sigma: 0.5}}
nodes: {count: 2}
oracle: {sample_keys: 1200, snapshots_per_interval: 44}
traffic: [{name: archive, keys: 300}, {name: uploads, keys: 300, duration: 4h, batch_sizes: [1]}]
events:
  - {at: 3h, action: depart, share: 0.5}
  - {at: 3h, action: kill, nodes: [0], duration: 30m}
expect:
  final_incomplete_keys: {max: 0}
  recovery_graces: {max: 1}
