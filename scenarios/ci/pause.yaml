extends: [../pause.yaml, ../base/ci.yaml]
# Limits that a network of this size can reach.
nodes: {max_connections: 64, max_dial_rate: 300}
