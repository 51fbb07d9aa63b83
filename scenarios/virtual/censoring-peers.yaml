description: 45 peers closest to some keys pass audits and hide the records from clients, for longer than the record TTL
mode: virtual
duration: 56h
network:
  peers: 1000
  churn: 0.025
  undialable_share: 0.1
  refusing_share: 0.33
  rtt: {median: 100ms, sigma: 0.5}
  classes:
    - {share: 0.045, prefix: "011010010110", censors: true}
clients: {lookups: 20, stream: censored}
oracle: {sample_keys: 2020, snapshots_per_interval: 22}
traffic:
  - {name: archive, keys: 2000}
  - {name: censored, keys: 20, prefix: "011010010110"}
expect:
  lookup_found_share: {min: 0.95}
windows:
  - {start: 49h, end: 56h, expect: {lookups: {min: 100}, lookup_found_share: {min: 0.95}}}
