description: 100 single-key calls a second against the connection limits per IP address of 620 peers
mode: virtual
duration: 3h
network: {peers: 620, rtt: {median: 20ms, sigma: 0.5}}
oracle: {sample_keys: 1000, snapshots_per_interval: 1320}
traffic:
  - {name: uploads, keys: 60_000, start: 5m, duration: 10m, batch_sizes: [1]}
expect:
  reported_failed_peers: {max: 0}
  retry_dial_share: {max: 0}
  refused_share: {max: 0}
  findable_p99_seconds: {max: 600}
