description: Clients get a gateway's address although servers restart every 10 h
mode: virtual
duration: 46h
network:
  peers: 300
  rtt: {median: 100ms, sigma: 0.5}
  classes:
    - {share: 1, uptime: 10h, downtime: 1m, loses_addresses: true}
nodes: {gateway: true}
clients: {lookups: 10}
oracle: {sample_keys: 500, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 5000}
expect:
  lookup_address_share: {min: 0.9}
  lookup_reachable_share: {min: 0.995}
  records_per_key: {max: 22}
