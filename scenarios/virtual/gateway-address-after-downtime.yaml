description: Servers have forgotten the gateway's address, and get it back while repairs fill the link
# The link and the record rates have the proportions of 900 million keys on 60,000 peers at 0.7 Gbit/s.
# One record to each peer needs 5 minutes of the dial rate. A changed address takes the same path.
mode: virtual
duration: 37h
network:
  peers: 600
  churn: 0.05
  undialable_share: 0.1
  refusing_share: 0.5
  rtt: {median: 100ms, sigma: 0.5}
  classes:
    - {share: 0.3, record_rate: 711.11, trim_after: 2m}
    - {share: 0.3, record_rate: 588.89}
    - {share: 0.38, record_rate: 322.22, trim_after: 2m}
    - {share: 0.02, record_rate: 8.27, trim_after: 2m}
nodes: {max_connections: 40, max_dial_rate: 2, link_bandwidth: 9722, dial_timeout: 10s, rpc_timeout: 10s, gateway: true}
oracle: {sample_keys: 2000, snapshots_per_interval: 110, allow_unfindable: true}
traffic:
  - {name: archive, keys: 100000, batch_sizes: [10000]}
events:
  - {at: 9h, action: stop, duration: 26h}
clients: {lookups: 40}
windows:
  - {start: 35h30m, end: 36h30m, expect: {lookup_address_share: {min: 0.85}}}
