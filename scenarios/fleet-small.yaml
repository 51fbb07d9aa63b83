description: The fleet with 3 nodes instead of 14, on about 25 peer machines
# Apply the faults that fleet.yaml lists from outside.
extends: [fleet.yaml]
nodes: {count: 3}
events:
  - {at: 6h, action: pause, nodes: [2], duration: 49h}
  - {at: 56h, action: kill, duration: 5m}
expect:
  saved_keys: {min: 73_600_000}
