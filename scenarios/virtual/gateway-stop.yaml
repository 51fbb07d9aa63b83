description: Current servers return a gateway's address for 12 h after the node stops
mode: virtual
duration: 58h
network:
  peers: 300
  rtt: {median: 100ms, sigma: 0.5}
nodes: {gateway: true}
clients: {lookups: 10}
oracle: {sample_keys: 500, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 5000}
events:
  - {at: 45h, action: stop, duration: 12h}
windows:
  - {start: 45h, end: 57h, expect: {lookups: {min: 200}, lookup_address_share: {min: 1}}}
expect:
  records_per_key: {max: 21.2}
