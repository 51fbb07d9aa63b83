description: An eighth of the peers depart during a burst, whose keys are findable within 10 minutes, and no key regresses across a restart
# real-time.yaml in its real minutes, with a 24th of the peers, connections and dials. Each peer takes a 40th of
# the records at a 40th of the rate. The link stands for 5 million records/s, and carries the handshakes too.
extends: [../base/reference.yaml, ../base/virtual.yaml]
duration: 88m
interval: 11h
record_ttl: 24h
network:
  peers: 2500
  churn: 0.1
  classes:
    - {share: 0.55, record_rate: 1325, trim_after: 2m}
    - {share: 0.35, record_rate: 725, trim_after: 2m}
    - {share: 0.02, record_rate: 18.6, trim_after: 2m}
    - {share: 0.03, record_rate: 3100}
    - {share: 0.05, record_rate: 250, slowdown: 10}
nodes: {max_connections: 21, max_dial_rate: 16.7, link_bandwidth: 590_000}
oracle: {sample_keys: 6000, snapshots_per_interval: 660}
traffic:
  - {name: archive, keys: 365_000}
  - {name: burst, keys: 12_500, start: 65m, duration: 5m, batch_sizes: [100]}
  - {name: uploads, keys: 6000, start: 5m, duration: 82m, batch_sizes: [1, 10]}
  - {name: deletions, operation: remove, from: archive, keys: 200, start: 35m, duration: 52m, batch_sizes: [1, 10]}
events:
  - {at: 67m, action: depart, share: 0.125}
  - {at: 83m, action: kill, duration: 30s}
expect:
  saved_keys: {min: 365_000}
windows:
  - {name: load, start: 0s, end: 45m, expect: {regressed_keys: {max: 0}}}
  - {name: steady, start: 45m, end: 65m, expect: {regressed_keys: {max: 0}, refused_share: {max: 0}}}
  - {start: 65m, end: 66m30s, expect: {regressed_keys: {max: 0}}}
  - {name: burst, start: 65m, end: 70m, stream: burst, expect: {findable_p99_seconds: {max: 600}, refused_share: {max: 0}}}
  - {name: repair, start: 70m, end: 82m}
  - {name: restart, start: 82m, end: 88m, expect: {regressed_keys: {max: 0}}}
