description: Half of 80 peers are unreachable for half a grace and take over a grace to return, while 10 keys/s arrive
mode: virtual
interval: 11m
record_ttl: 24m
duration: 8m
network: {peers: 80, rtt: {median: 2ms}}
nodes: {dial_timeout: 7ms, rpc_timeout: 10ms}
traffic:
  - {name: archive, keys: 1000}
  - {name: uploads, keys: 4200, duration: 7m, batch_sizes: [1]}
events:
  - {at: 90s, action: partition, share: 0.5, duration: 110s, stagger: 80s}
