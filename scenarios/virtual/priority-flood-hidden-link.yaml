description: Marked keys that need hours of the link leave the earlier keys findable
mode: virtual
duration: 40h
network: {peers: 200, churn: 0.05, undialable_share: 0.1, refusing_share: 0.5, rtt: {median: 100ms, sigma: 0.5}}
nodes: {link_bandwidth: 6000}
traffic: [{name: archive, keys: 10000, duration: 1m}, {name: roots, priority: true, keys: 50000, start: 18h, duration: 1m, batch_sizes: [5000]}]
oracle: {sample_keys: 3000, snapshots_per_interval: 88}
