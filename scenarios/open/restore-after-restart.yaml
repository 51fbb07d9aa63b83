description: Removed keys return behind a backlog after a restart, and their earlier records expire before their turn
mode: virtual
duration: 52h
network: {peers: 40, rtt: {median: 100ms, sigma: 0.5}}
nodes: {link_bandwidth: 200}
oracle: {sample_keys: 2000, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 200}
  - {name: deletions, operation: remove, from: archive, keys: 200, start: 1h, batch_sizes: [200]}
  - {name: burst, keys: 2000, start: 46h, batch_sizes: [2000]}
  - {name: returns, from: archive, keys: 200, start: 46h1m, batch_sizes: [200]}
events: [{at: 2h, action: stop, duration: 1m}]
expect: {regressed_keys: {max: 0}}
