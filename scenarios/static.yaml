description: On a static network every key is on all of its closest peers; vary network.peers
compression: 120
duration: 5h
network: {peers: 1000}
oracle: {sample_keys: 20_000, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 20_000, hashes: [sha2-256, blake3, sha2-512]}
expect:
  final_incomplete_keys: {max: 0}
