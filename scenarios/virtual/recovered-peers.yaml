description: All peers are slow for three hours, and three hours later the node takes keys at their usual speed again
mode: virtual
duration: 30h
network: {peers: 100, churn: 0.05, undialable_share: 0.1, refusing_share: 0.5, rtt: {median: 100ms, sigma: 0.5}}
traffic: [{name: archive, keys: 3000}, {name: second, keys: 8000, start: 3h10m, duration: 1m}, {name: later, keys: 100000, start: 9h, duration: 10h, batch_sizes: [5000]}]
events: [{at: 3h, action: slow_peers, share: 1, duration: 3h, record_latency: 2s}]
oracle: {sample_keys: 500, snapshots_per_interval: 44}
