description: The load and the mass departure of full-size in virtual time, where only the connections and the dials limit them
# An eighth of the peers, connections and dials, and a 100th of each peer's keys and record rate, so the times are those of the full size.
mode: virtual
duration: 2h
until: end
network:
  peers: 7500
  churn: 0.05
  undialable_share: 0.1
  refusing_share: 0.5
  rtt: {median: 100ms, sigma: 0.5}
  classes:
    - {share: 0.55, record_rate: 530, trim_after: 2m}
    - {share: 0.35, record_rate: 290, trim_after: 2m}
    - {share: 0.02, record_rate: 7.44, trim_after: 2m}
    - {share: 0.03, record_rate: 1240}
    - {share: 0.05, record_rate: 100, slowdown: 10}
nodes: {max_connections: 64, max_dial_rate: 25, dial_timeout: 10s, rpc_timeout: 10s}
oracle: {sample_keys: 10000, snapshots_per_interval: 2640, due_after: 10m}
milestones:
  - {name: loaded, at: 11m, findable: 0.99}
  - {name: ingested, after: loaded, at: 15m, findable: 0.9995}
  - {name: repaired, after: ingested, at: 30s, findable: 1}
  - {name: end, after: repaired, at: 1m}
traffic:
  - {name: archive, keys: 1_125_000, duration: 11m, batch_sizes: [1000]}
events:
  - {after: ingested, action: depart, share: 0.125}
windows:
  - {name: load, until: loaded}
  - {name: repair, after: ingested, until: repaired}
