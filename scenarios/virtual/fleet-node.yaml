description: One node of the fleet during its first announcement, with the sessions and the link both saturated
# Round trips, timeouts and rates are those of fleet.yaml, stretched by its compression of 60.
extends: [../base/reference.yaml, ../base/virtual.yaml]
duration: 11h
network:
  peers: 20_000
  rtt: {median: 1200ms}
nodes: {max_dial_rate: 66, dial_timeout: 3m, rpc_timeout: 3m, link_bandwidth: 100_000}
oracle: {sample_keys: 20_000}
traffic:
  - {name: archive, keys: 1_000_000, duration: 90m}
  - {name: uploads, keys: 1600, start: 8h, duration: 2h50m, batch_sizes: [1, 10]}
