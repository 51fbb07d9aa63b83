description: Marked keys that need hours of the link leave the earlier keys findable
mode: virtual
duration: 13h
network: {peers: 200, churn: 0.05, undialable_share: 0.1, refusing_share: 0.5, rtt: {median: 100ms, sigma: 0.5}}
nodes: {max_bandwidth: 1200}
traffic: [{name: archive, keys: 2000, duration: 1m}, {name: roots, priority: true, keys: 10000, start: 4h, duration: 1m, batch_sizes: [10000]}]
oracle: {sample_keys: 3000, snapshots_per_interval: 88}
