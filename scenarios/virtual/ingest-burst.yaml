description: Two hours of ingest at 40,000 keys/s beside renewals and repairs
# The link and the record rates have the proportions of 900 million keys on 60,000 peers at 0.7 Gbit/s.
# The burst takes 87% of the link with 21 holders, and 62% with 15.
mode: virtual
duration: 38h
network:
  peers: 1200
  churn: 0.05
  undialable_share: 0.1
  refusing_share: 0.5
  rtt: {median: 100ms, sigma: 0.5}
  classes:
    - {share: 0.3, record_rate: 711.11, trim_after: 2m}
    - {share: 0.3, record_rate: 588.89}
    - {share: 0.38, record_rate: 322.22, trim_after: 2m}
    - {share: 0.02, record_rate: 8.27, trim_after: 2m}
nodes: {max_connections: 40, max_dial_rate: 4, link_bandwidth: 19444, dial_timeout: 10s, rpc_timeout: 10s}
oracle: {sample_keys: 5000, snapshots_per_interval: 264, allow_unfindable: true}
traffic:
  - {name: archive, keys: 200000, batch_sizes: [10000]}
  - {name: burst, keys: 64000, start: 32h, duration: 120m, batch_sizes: [101]}
expect: {findable_p99_seconds: {max: 5400}, refused_share: {max: 0}, not_findable_share: {max: 0.0001}}
