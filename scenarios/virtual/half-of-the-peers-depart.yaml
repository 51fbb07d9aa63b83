description: Recovery after half of the peers depart at once
# The link and the record rates have the proportions of 900 million keys on 60,000 peers at 0.7 Gbit/s.
# The records that bring 90% of the keys to 15 holders need 0.85 h of the link.
mode: virtual
duration: 13h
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
oracle: {sample_keys: 2000, snapshots_per_interval: 264, allow_unfindable: true}
traffic:
  - {name: archive, keys: 200000, batch_sizes: [10000]}
events:
  - {at: 10h, action: depart, share: 0.5}
windows:
  - {start: 11h35m, end: 13h, expect: {min_findable_share: {min: 0.9}}}
