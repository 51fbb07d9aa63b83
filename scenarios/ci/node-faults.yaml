extends: [../node-faults.yaml, ../base/ci.yaml]
compression: 1320
network: {peers: 50}
traffic:
  - {name: archive, keys: 2000}
  - {name: uploads, keys: 500, duration: 20h, batch_sizes: [1, 5]}
  - {name: deletions, operation: remove, from: archive, keys: 500, start: 2h, duration: 18h, batch_sizes: [1, 5]}
