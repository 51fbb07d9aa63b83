description: A burst of bulk and small calls on a node that has measured its link, and now lacks visits
# A visit to every peer takes 340 s. If those for the small calls carry nothing else, the burst needs over 800 s.
mode: virtual
duration: 65m
network:
  peers: 1000
  churn: 0.05
  undialable_share: 0.1
  refusing_share: 0.5
  rtt: {median: 300ms, sigma: 0.3}
nodes: {max_connections: 14, max_dial_rate: 3.3, link_bandwidth: 130_000, dial_timeout: 10s, rpc_timeout: 10s}
oracle: {sample_keys: 3000, snapshots_per_interval: 1320, due_after: 10m, allow_unfindable: true}
traffic:
  - {name: archive, keys: 120_000, batch_sizes: [20_000]}
  - {name: burst, keys: 16_000, start: 42m, duration: 6m, batch_sizes: [101]}
  - {name: uploads, keys: 600, start: 42m, duration: 6m, batch_sizes: [10]}
expect:
  findable_p99_seconds: {max: 600}
  refused_share: {max: 0}
