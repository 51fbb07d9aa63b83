description: Peers that store 1% of their records leave the link to new keys
# The link and the record rates have the proportions of 900 million keys on 8,000 peers at 0.7 Gbit/s.
# With peers that store nothing, the node needs 31 records a key, or 24 per key saved at the end. The burst needs 1.8 h of the link.
mode: virtual
duration: 50h
network:
  peers: 400
  churn: 0.002
  undialable_share: 0.6
  refusing_share: 0.5
  rtt: {median: 100ms, sigma: 0.5}
  classes:
    - {share: 0.268, record_rate: 142.22, trim_after: 2m}
    - {share: 0.171, record_rate: 64.44, trim_after: 2m}
    - {share: 0.244, record_rate: 117.78, uptime: 48h, downtime: 20h}
    - {share: 0.126, record_rate: 64.44, uptime: 45m, downtime: 10h, trim_after: 20s}
    - {share: 0.02, record_rate: 1.65, trim_after: 2m}
    - {share: 0.167, discard_share: 0.99, record_rate: 117.78}
nodes: {max_connections: 51, max_dial_rate: 10, link_bandwidth: 9722, dial_timeout: 10s, rpc_timeout: 10s}
oracle: {sample_keys: 4000, snapshots_per_interval: 66, allow_unfindable: true}
traffic:
  - {name: archive, keys: 100000, batch_sizes: [10000]}
  - {name: burst, keys: 32000, start: 40h, duration: 120m, batch_sizes: [101]}
windows:
  - {start: 22h, end: 40h, expect: {records_per_key: {max: 32}}}
  - {start: 47h, end: 50h, expect: {min_findable_share: {min: 0.99}}}
