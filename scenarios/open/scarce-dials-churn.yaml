description: With 5 dials per peer and interval, 5% hourly churn leaves keys unfindable, without the exception for overload
mode: virtual
duration: 40h
network: {peers: 150, churn: 0.05, rtt: {median: 60ms, sigma: 0.5}}
nodes: {max_dial_rate: 0.0095}
oracle: {sample_keys: 600, snapshots_per_interval: 44}
traffic: [{name: archive, keys: 600}]
