description: Young peers get the keys whose margin discarding peers have taken
# The link and the record rates have the proportions of 900 million keys on 8,000 peers at 1 Gbit/s.
# The link is 26% utilized. Without the allowed deficit the node sends 3% more records.
# At 0517994 it failed 4 of 6 runs, so run five seeds.
mode: virtual
duration: 48h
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
    - {share: 0.167, discards: true}
nodes: {max_connections: 51, max_dial_rate: 10, link_bandwidth: 13889, dial_timeout: 10s, rpc_timeout: 10s}
oracle: {sample_keys: 2000, snapshots_per_interval: 66, allow_unfindable: true}
traffic:
  - {name: archive, keys: 100000, batch_sizes: [10000]}
expect: {unadjusted_gap: {max: 0.01}, records_per_key: {max: 35}}
