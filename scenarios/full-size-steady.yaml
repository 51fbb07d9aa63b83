description: An hour of the full-size node with due keys, removes, uploads and a kill, best from a run that --save has kept
extends: [base/measured-peers.yaml]
duration: 3h
until: end
nodes: {cores: 6}
oracle: {sample_keys: 45_000, snapshots_per_interval: 3960, due_after: 10m, profile: true}
milestones:
  - {name: loaded, findable: 0.9999}
  - {name: steady, after: loaded, at: 50m}
  - {name: end, after: steady, at: 10m}
traffic:
  - {name: archive, keys: 900_000_000, batch_sizes: [50_000]}
  - {name: uploads, keys: 15_000, after: loaded, duration: 45m, batch_sizes: [1, 10]}
  - {name: deletions, operation: remove, from: archive, keys: 2_000_000, after: loaded, duration: 45m, batch_sizes: [1, 100, 1000]}
events:
  - {after: steady, action: kill, duration: 1s}
windows:
  - {name: steady, after: loaded, until: steady}
  - {name: restart, after: steady, until: end}
