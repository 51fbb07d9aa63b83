description: The size, churn and server speeds reported for the public IPFS network in late 2025
# About 7,000 servers are online, of which 5,000 stay up all week. Churn is about 2.5% an hour, mostly peers that
# return, and 75% of their sessions last under 2 h. The rates were measured on single servers; their shares are guesses.
mode: virtual
duration: 48h
network:
  peers: 9000
  churn: 0.002
  undialable_share: 0.15
  refusing_share: 0.33
  rtt: {median: 100ms, sigma: 0.7}
  classes:
    - {share: 0.30, record_rate: 53_000, trim_after: 2m}
    - {share: 0.20, record_rate: 29_000, trim_after: 2m}
    - {share: 0.02, record_rate: 744, trim_after: 2m}
    - {share: 0.03, record_rate: 124_000}
    - {share: 0.29, record_rate: 53_000, uptime: 48h, downtime: 20h}
    - {share: 0.15, record_rate: 29_000, uptime: 45m, downtime: 10h, trim_after: 20s}
oracle: {sample_keys: 3000, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 300_000}
  - {name: uploads, keys: 3000, start: 1h, duration: 46h, batch_sizes: [1, 10]}
expect:
  refused_share: {max: 0}
  findable_p99_seconds: {max: 600}
