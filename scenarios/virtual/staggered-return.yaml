description: Half of 80 peers are unreachable for half a grace and return one by one, during ingest
mode: virtual
duration: 16h
network: {peers: 80, rtt: {median: 100ms, sigma: 0.5}}
oracle: {sample_keys: 2000}
traffic:
  - {name: archive, keys: 1000}
  - {name: uploads, keys: 5000, duration: 14h, batch_sizes: [1]}
events:
  - {at: 3h, action: partition, share: 0.5, duration: 2h, stagger: 1h}
expect:
  refused_share: {max: 0}
windows:
  - {start: 7h, end: 16h, expect: {findable_p99_seconds: {max: 600}}}
