description: One node of the fleet after a partition heals, while the machines of the healed peers are saturated
# Half of the fleet's remaining peers and of its connections. As in the fleet, upkeep alone
# takes most of the sessions, and a healed peer needs about 50 minutes for its whole assignment.
extends: [fleet-node.yaml]
duration: 13h
network:
  peers: 9000
  rtt: {median: 2s}
  classes:
    - {share: 0.05, slowdown: 10, record_rate: 1}
    - {share: 0.95, record_rate: 2}
nodes: {max_connections: 256, link_bandwidth: 0}
traffic:
  - {name: archive, keys: 45_000}
events:
  - {at: 3h, action: partition, share: 0.088, duration: 6h}
  - {at: 9h, action: slow_peers, share: 0.088, latency: 30s, record_latency: 30s, duration: 3h59m}
