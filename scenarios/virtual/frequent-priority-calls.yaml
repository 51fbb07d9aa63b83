description: Frequent marked calls are findable sooner than the pacing of other new keys allows
mode: virtual
duration: 5h
network: {peers: 200, rtt: {median: 100ms, sigma: 0.5}}
nodes: {max_connections: 16}
oracle: {sample_keys: 500, snapshots_per_interval: 44}
traffic: [{name: archive, keys: 100}, {name: roots, priority: true, keys: 400, start: 30m, duration: 4h, batch_sizes: [1]}]
expect: {findable_p99_seconds: {max: 120}}
