description: One node with 900 million keys on 60,000 peers in real time, with the daemon's default settings
extends: [base/measured-peers.yaml]
duration: 3h
until: end
nodes: {cores: 6}
# A key is due 10 minutes after it was first findable, so that a run of under an hour checks P2.
oracle: {sample_keys: 45_000, snapshots_per_interval: 7920, due_after: 10m, profile: true}
milestones:
  - {name: loaded, findable: 0.99}
  - {name: ingested, after: loaded, at: 6m, findable: 0.9995}
  - {name: repaired, after: ingested, at: 30s, findable: 1}
  - {name: end, after: repaired, at: 2m}
traffic:
  - {name: archive, keys: 900_000_000, batch_sizes: [50_000]}
  # 40,000 keys/s for 6 minutes.
  - {name: burst, keys: 14_400_000, after: loaded, duration: 6m, batch_sizes: [100]}
events:
  - {after: ingested, action: depart, share: 0.125}
  - {after: repaired, action: kill, duration: 1s}
windows:
  - {name: load, until: loaded}
  - {name: burst, after: loaded, until: ingested, stream: burst}
  - {name: repair, after: ingested, until: repaired}
  - {name: restart, after: repaired, until: end}
