description: Bytes to batch peers and then to stock peers, at 300,000 records per peer; interval 3 replaces 1% of the keys
compression: 360
duration: 66h
network: {peers: 30, kind: lightweight, batch_share: 1}
nodes: {max_dial_rate: 2000}
oracle: {sample_keys: 1000, snapshots_per_interval: 20}
traffic:
  - {name: archive, keys: 430_000, batch_sizes: [100_000]}
  - {name: removed, operation: remove, from: archive, keys: 4300, start: 44h}
  - {name: added, keys: 4300, start: 44h10m}
compare:
  set: [network.batch_share=0]
