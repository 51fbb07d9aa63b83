description: A node fills its link with 2.5 billion keys per Gbit/s at 5% hourly churn
# The link and the record rates have the proportions of 1.75 billion keys on 60,000 peers at 0.7 Gbit/s.
# 34.5 records of 91 bytes a key take 79% of the link. At 0517994 the node takes 81,200 keys.
mode: virtual
duration: 72h
network:
  peers: 1200
  churn: 0.05
  undialable_share: 0.1
  refusing_share: 0.5
  rtt: {median: 100ms, sigma: 0.5}
  classes:
    - {share: 0.3, record_rate: 177.78, trim_after: 2m}
    - {share: 0.3, record_rate: 147.22}
    - {share: 0.38, record_rate: 80.56, trim_after: 2m}
    - {share: 0.02, record_rate: 2.07, trim_after: 2m}
nodes: {max_connections: 40, max_dial_rate: 4, link_bandwidth: 4861, dial_timeout: 10s, rpc_timeout: 10s}
oracle: {sample_keys: 3000, snapshots_per_interval: 66}
traffic:
  - {name: archive, keys: 60_000, batch_sizes: [10_000]}
  - {name: growth, keys: 37_000, start: 10h, duration: 36h, batch_sizes: [200]}
expect: {refused_share: {max: 0}, saved_keys: {min: 97_000}}
