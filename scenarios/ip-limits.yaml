description: 100 single-key calls a second against the resource managers of 620 stock servers, and of 100 with a cap of 16
# A low compression keeps the limit tight: each server accepts 8 connections a second. Each run takes 4 minutes.
compression: 40
duration: 2h40m
network: {peers: 620}
oracle: {sample_keys: 2000, snapshots_per_interval: 440}
traffic:
  - {name: uploads, keys: 18_000, duration: 2h, batch_sizes: [1]}
expect:
  reported_failed_peers: {max: 0}
  retry_dial_share: {max: 0}
  refused_share: {max: 0}
  final_incomplete_keys: {max: 0}
compare:
  set: [network.peers=100, nodes.max_connections=16]
