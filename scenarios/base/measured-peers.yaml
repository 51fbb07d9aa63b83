# 60,000 peers with the record rates of real servers, and filters that fit billions of records.
network:
  peers: 60_000
  kind: lightweight
  compact_filters: true
  churn: 0.05
  undialable_share: 0.1
  refusing_share: 0.5
  rtt: {median: 100ms, sigma: 0.5}
  classes:
    - {share: 0.55, record_rate: 53_000, trim_after: 2m}
    - {share: 0.35, record_rate: 29_000, trim_after: 2m}
    - {share: 0.02, record_rate: 744, trim_after: 2m}
    - {share: 0.03, record_rate: 124_000}
    - {share: 0.05, slowdown: 10}
