description: On batch peers, 100 times the keys changes all messages of a steady interval by less than 10%
# Two runs of two intervals of 12 s each.
compression: 6600
duration: 44h
network: {peers: 30, batch_share: 1}
nodes: {max_dial_rate: 2000}
oracle: {sample_keys: 500, snapshots_per_interval: 20}
traffic:
  - {name: archive, keys: 200}
compare:
  set: [traffic.0.keys=20000]
  max_change: {messages_per_peer: 0.1}
