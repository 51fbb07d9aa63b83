extends: [../overload.yaml, ../base/virtual.yaml]
# The same bytes per interval as on real sockets.
nodes: {max_bandwidth: 42_000}
oracle: {sample_keys: 200_000}
expect:
  rss_growth: {} # a node in virtual time has no process of its own
