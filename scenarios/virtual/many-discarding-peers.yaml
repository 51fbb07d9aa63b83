description: With 45% of the peers discarding their records, the next closest peers keep every key findable
mode: virtual
duration: 8h
network: {peers: 200, churn: 0.05, rtt: {median: 100ms, sigma: 0.5}, classes: [{share: 0.45, discards: true}]}
oracle: {sample_keys: 300, snapshots_per_interval: 44}
traffic: [{name: archive, keys: 300}]
