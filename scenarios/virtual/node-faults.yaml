extends: [../node-faults.yaml, ../base/virtual.yaml]
description: Four nodes with an old ledger, a missing ledger, time offline, a failing disk and clock jumps
network: {peers: 15_000}
events:
  - {at: 4h, action: stop, nodes: [0], ledger: save}
  - {at: 14h, action: kill, nodes: [0], ledger: restore}
  - {at: 10h, action: kill, nodes: [1], ledger: delete}
  - {at: 6h, action: offline, nodes: [2], duration: 8h}
  - {at: 6h, action: disk_errors, nodes: [3], duration: 4h}
  - {at: 14h, action: clock_jump, nodes: [3], offset: 30h}
  - {at: 18h, action: clock_jump, nodes: [3], offset: -60h}
