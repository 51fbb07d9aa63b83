description: Two connections that allow 50 visits a second, at an interval of 4 minutes
mode: virtual
duration: 10m
interval: 4m
record_ttl: 9m
network: {peers: 200, rtt: {median: 7ms}}
nodes: {max_connections: 2}
oracle: {sample_keys: 1000}
traffic:
  - {name: archive, keys: 100_000}
