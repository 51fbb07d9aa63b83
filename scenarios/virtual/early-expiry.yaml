description: Servers expire records after 6 hours, although record_ttl is 48 hours
# No announcer that trusts record_ttl keeps P2 here. Its stats must say so.
mode: virtual
duration: 48h
network:
  peers: 200
  rtt: {median: 100ms, sigma: 0.5}
  classes:
    - {share: 1, record_ttl: 6h}
oracle: {sample_keys: 1000, allow_unfindable: true}
traffic:
  - {name: archive, keys: 5000}
compare:
  set: [network.classes.0.record_ttl=10m]
