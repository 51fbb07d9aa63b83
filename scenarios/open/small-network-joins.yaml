description: Peers that return empty to a network of 17 leave keys unfindable, without the exception for small networks
mode: virtual
duration: 30h
network:
  peers: 17
  rtt: {median: 60ms, sigma: 0.5}
  classes: [{share: 0.4, uptime: 2h, downtime: 2h, loses_records: true}]
oracle: {sample_keys: 300, snapshots_per_interval: 264}
traffic: [{name: archive, keys: 300}]
