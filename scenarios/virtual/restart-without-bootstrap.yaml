description: A node restarts while it reaches no peer, and its bootstrap peers never return
mode: virtual
duration: 60h
network: {peers: 18, rtt: {median: 100ms, sigma: 0.5}}
traffic:
  - {name: archive, keys: 200}
  - {name: uploads, keys: 100, start: 9h, duration: 10h, batch_sizes: [1]}
events:
  - {at: 3h, action: partition, share: 1, duration: 4h}
  - {at: 3h30m, action: depart_bootstrap}
  - {at: 4h30m, action: stop, duration: 1m}
expect:
  findable_p99_seconds: {max: 600}
  final_incomplete_keys: {max: 0}
