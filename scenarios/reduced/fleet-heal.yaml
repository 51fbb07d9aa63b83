extends: [../virtual/fleet-heal.yaml]
network: {peers: 1125}
nodes: {max_connections: 32, max_dial_rate: 8.25}
oracle: {sample_keys: 2500}
traffic:
  - {name: archive, keys: 5625}
