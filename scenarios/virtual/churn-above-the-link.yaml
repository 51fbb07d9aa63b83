description: At 30% hourly churn the link sustains only 18 holders
# The link and the record rates have the proportions of 900 million keys on 60,000 peers at 1.2 Gbit/s.
# Each holder costs 7.8 records a key and interval. The link carries 143.
mode: virtual
duration: 20h
network:
  peers: 600
  churn: 0.3
  undialable_share: 0.1
  refusing_share: 0.5
  rtt: {median: 100ms, sigma: 0.5}
  classes:
    - {share: 0.3, record_rate: 711.11, trim_after: 2m}
    - {share: 0.3, record_rate: 588.89}
    - {share: 0.38, record_rate: 322.22, trim_after: 2m}
    - {share: 0.02, record_rate: 8.27, trim_after: 2m}
nodes: {max_connections: 40, max_dial_rate: 2, link_bandwidth: 16667, dial_timeout: 10s, rpc_timeout: 10s}
oracle: {sample_keys: 2000, snapshots_per_interval: 264, allow_unfindable: true}
traffic:
  - {name: archive, keys: 100000, batch_sizes: [10000]}
windows:
  - {start: 10h, end: 20h, expect: {not_findable_share: {max: 0.015}}}
