description: A partition heals to peers that have become slow, and the newcomers among them lack their records for over a grace
mode: virtual
duration: 13h
network: {peers: 100, churn: 0.05, rtt: {median: 100ms, sigma: 0.5}}
oracle: {sample_keys: 500, snapshots_per_interval: 110}
traffic: [{name: archive, keys: 1500}]
events:
  - {at: 1h, action: partition, share: 0.5, duration: 8h}
  - {at: 9h, action: slow_peers, share: 0.5, latency: 2s, record_latency: 30s, duration: 3h59m}
