description: One connection cannot make the visits that an interval of 4 minutes needs
mode: virtual
duration: 12m
interval: 4m
record_ttl: 9m
network: {peers: 200, churn: 2, rtt: {median: 20ms, sigma: 0.5}}
nodes: {max_connections: 1}
oracle: {sample_keys: 300, snapshots_per_interval: 44}
traffic: [{name: archive, keys: 1000}]
