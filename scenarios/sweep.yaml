description: 5 million keys on 5,000 static peers cost at most 22 records each, spread evenly
compression: 60
duration: 44h
network: {peers: 5000}
nodes: {max_dial_rate: 2000}
traffic:
  - {name: archive, keys: 5_000_000, batch_sizes: [10_000]}
expect:
  final_incomplete_keys: {max: 0}
  records_per_key: {max: 22}
  min_tenth_share: {min: 0.08}
  max_tenth_share: {max: 0.12}
  dials_per_peer: {max: 20}
  queries_per_peer: {max: 20}
