description: The same calls on 100 peers with a cap of 16 connections
extends: [ip-limits.yaml]
network: {peers: 100}
nodes: {max_connections: 16}
