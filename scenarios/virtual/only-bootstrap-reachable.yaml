description: For 60 hours only the bootstrap peers are reachable, and they keep naming the others
mode: virtual
duration: 90h
network: {peers: 200, rtt: {median: 100ms, sigma: 0.5}}
oracle: {snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 1000}
events:
  - {at: 3h, action: partition, share: 1, except_bootstrap: true, duration: 60h}
