description: Ten times the keys changes lookups, dials and streams by less than 10%
compression: 600
duration: 44h
network: {peers: 1000}
nodes: {max_dial_rate: 2000}
traffic:
  - {name: archive, keys: 30_000}
compare:
  set: [traffic.0.keys=300000]
  max_change: {queries_per_peer: 0.1, dials_per_peer: 0.1, streams_per_peer: 0.1}
