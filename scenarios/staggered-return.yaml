description: Half of 80 stock servers are unreachable for half a grace and return one by one, while 10 keys/s arrive
# The grace takes 10 s.
compression: 720
duration: 14h
network: {peers: 80}
nodes: {dial_timeout: 1s, rpc_timeout: 1s}
oracle: {snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 1000}
  - {name: uploads, keys: 600, duration: 12h, batch_sizes: [1]}
events:
  - {at: 3h, action: partition, share: 0.5, duration: 2h, stagger: 1h}
expect:
  refused_share: {max: 0}
windows:
  - {start: 7h, end: 14h, expect: {findable_p99_seconds: {max: 10}}}
