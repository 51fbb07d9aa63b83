description: Marked calls of 200 keys are findable within two minutes behind a bulk load
mode: virtual
duration: 9h
network: {peers: 200, churn: 0.05, undialable_share: 0.1, refusing_share: 0.5, rtt: {median: 100ms, sigma: 0.5}}
nodes: {link_bandwidth: 20000}
traffic: [{name: archive, keys: 100000, duration: 1s, batch_sizes: [100000]}, {name: roots, priority: true, keys: 2000, start: 10m, duration: 2h, batch_sizes: [200]}]
oracle: {sample_keys: 5000, snapshots_per_interval: 44}
windows: [{start: 0s, end: 9h, stream: roots, expect: {findable_p99_seconds: {max: 120}, refused_share: {max: 0}}}]
