description: On a first start, marked keys are findable in about the time that their own dials need
mode: virtual
duration: 3h
network: {peers: 5000, churn: 0.05, undialable_share: 0.1, refusing_share: 0.5, rtt: {median: 100ms, sigma: 0.5}}
traffic: [{name: archive, keys: 100000, duration: 1s, batch_sizes: [100000]}, {name: roots, priority: true, keys: 50, start: 2s, duration: 1s, batch_sizes: [50]}]
nodes: {max_dial_rate: 10}
oracle: {sample_keys: 30000, snapshots_per_interval: 22}
windows: [{start: 0s, end: 3h, stream: roots, expect: {findable_p99_seconds: {max: 300}}}]
