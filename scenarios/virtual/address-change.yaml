description: The node's address changes, and every peer gets a record with the new one
extends: [../base/reference.yaml, ../base/virtual.yaml]
duration: 8h
network: {peers: 1000}
traffic:
  - {name: archive, keys: 20_000}
events:
  - {at: 5h, action: change_address}
expect:
  address_update_seconds: {min: 1, max: 1800}
