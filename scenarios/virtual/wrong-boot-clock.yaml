description: The clock is ten years off in either direction, with restarts in between
mode: virtual
duration: 70h
network: {peers: 200, churn: 0.05, undialable_share: 0.1, refusing_share: 0.5, rtt: {median: 100ms, sigma: 0.5}}
traffic: [{name: archive, keys: 2000}, {name: uploads, keys: 100, duration: 60h, batch_sizes: [1]}]
events: [{at: 3h, action: clock_jump, offset: -87600h}, {at: 3h1m, action: kill}, {at: 3h10m, action: clock_jump, offset: 87600h}, {at: 9h, action: clock_jump, offset: 87600h}, {at: 9h10m, action: clock_jump, offset: -87600h}, {at: 10h, action: kill}]
oracle: {sample_keys: 500, snapshots_per_interval: 44}
