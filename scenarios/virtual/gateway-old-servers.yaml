description: Clients reach a gateway under churn and restarts, with a third of servers that keep only identify's addresses
mode: virtual
duration: 46h
network:
  peers: 500
  churn: 0.025
  undialable_share: 0.1
  refusing_share: 0.33
  rtt: {median: 100ms, sigma: 0.5}
  classes:
    - {share: 0.34, ignores_record_addresses: true, uptime: 40h, downtime: 1m, loses_addresses: true}
    - {share: 0.66, uptime: 40h, downtime: 1m, loses_addresses: true}
nodes: {gateway: true}
# The share with an address is about 0.94. Its standard error is 0.004 with this number of lookups.
clients: {lookups: 40}
oracle: {sample_keys: 500, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 5000}
expect:
  lookup_found_share: {min: 1}
  lookup_address_share: {min: 0.92}
  lookup_reachable_share: {min: 0.995}
