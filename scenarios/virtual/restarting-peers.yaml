description: Each hour 5% of the peers restart with an empty store, too briefly for a probe to fail
mode: virtual
duration: 48h
network:
  peers: 200
  rtt: {median: 100ms, sigma: 0.5}
  classes:
    - {share: 1, uptime: 20h, downtime: 1m, loses_records: true}
oracle: {sample_keys: 1000}
traffic:
  - {name: archive, keys: 5000}
