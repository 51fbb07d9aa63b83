description: Four nodes with an old ledger, a missing ledger, time offline and a failing disk
extends: [base/reference.yaml]
compression: 60
duration: 44h
nodes: {count: 4}
traffic:
  - {name: archive, keys: 100_000}
  - {name: uploads, keys: 20_000, duration: 20h, batch_sizes: [1, 100]}
  - {name: deletions, operation: remove, from: archive, keys: 20_000, start: 2h, duration: 18h, batch_sizes: [1, 100]}
events:
  - {at: 4h, action: stop, nodes: [0], ledger: save}
  - {at: 14h, action: kill, nodes: [0], ledger: restore}
  - {at: 10h, action: kill, nodes: [1], ledger: delete}
  - {at: 6h, action: offline, nodes: [2], duration: 8h}
  - {at: 6h, action: disk_errors, nodes: [3], duration: 4h}
  - {at: 14h, action: slow_disk, nodes: [3], duration: 4h, latency: 200ms}
