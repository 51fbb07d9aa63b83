description: One point of the scaling curves, in 3 minutes
extends: [base/reference.yaml]
compression: 100
duration: 5h
network:
  kind: lightweight
  rtt: {median: 20ms}
nodes: {max_dial_rate: 4000}
traffic:
  - {name: archive, keys: 1_000_000, batch_sizes: [10_000]}
expect:
  simulator_lag_graces: {max: 0.25}
