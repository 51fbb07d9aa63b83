description: The node runs for nine hours a day, and two hours after its third start every key is findable
mode: virtual
duration: 120h
network: {peers: 300, churn: 0.05, undialable_share: 0.1, refusing_share: 0.5, rtt: {median: 100ms, sigma: 0.5}}
traffic: [{name: archive, keys: 3000}]
events: [{at: 9h, action: stop, duration: 15h, repeat: 3, every: 24h}]
windows:
  - {start: 74h, end: 80h, expect: {min_findable_share: {min: 0.999}}}
oracle: {sample_keys: 500, snapshots_per_interval: 44}
