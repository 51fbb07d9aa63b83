description: A first announcement on a node whose visits are fewer than its probes need, as when its CPU limits them
# If first visits take all queries, departures stay unnoticed for hours, and 6% of the checks find 17 holders or fewer.
mode: virtual
duration: 6h
network:
  peers: 1500
  churn: 0.05
  undialable_share: 0.1
  refusing_share: 0.5
  rtt: {median: 3s, sigma: 0.1}
nodes: {max_connections: 12, max_dial_rate: 5, link_bandwidth: 2800, dial_timeout: 60s, rpc_timeout: 60s}
oracle: {sample_keys: 2000, snapshots_per_interval: 66, allow_unfindable: true}
traffic:
  - {name: archive, keys: 20_000, batch_sizes: [10_000]}
expect:
  share_at_most_17_holders: {max: 0.015}
  not_findable_share: {max: 0.002}
  findable_50_percent_seconds: {max: 20_000}
