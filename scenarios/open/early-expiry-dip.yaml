description: Servers expire records after 6 hours, although record_ttl is 48 hours
mode: virtual
duration: 8h
network: {peers: 40, rtt: {median: 100ms, sigma: 0.5}, classes: [{share: 1, record_ttl: 6h}]}
oracle: {sample_keys: 200, snapshots_per_interval: 440}
traffic: [{name: archive, keys: 200}]
