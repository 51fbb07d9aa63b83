description: 67 million keys on 1,000 lightweight peers at 60x and 5% churn, with the node on 2 cores
compression: 60
duration: 44h
network: {peers: 1000, kind: lightweight, churn: 0.05}
nodes: {cores: 2}
traffic:
  - {name: archive, keys: 67_000_000, batch_sizes: [50_000]}
expect:
  simulator_lag_graces: {max: 0.25}
  snapshot_gap_graces: {max: 0.35}
