description: 5 of 60 peers drop half of their records, which is not churn and costs a bounded share of the records
mode: virtual
duration: 48h
network:
  peers: 60
  rtt: {median: 100ms, sigma: 0.5}
  classes:
    - {share: 0.083, discard_share: 0.5}
nodes: {max_bandwidth: 10_000}
oracle: {sample_keys: 1000}
traffic:
  - {name: archive, keys: 10_000}
  - {name: uploads, keys: 500, start: 4h, duration: 40h, batch_sizes: [1]}
expect:
  reported_churn: {max: 0.1}
  records_per_key: {max: 40}
  refused_share: {max: 0}
