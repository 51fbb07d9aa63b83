description: Under continuous ingest at a high and a low rate, dials and latency stay within their targets
extends: [../base/reference.yaml, ../base/virtual.yaml]
duration: 44h
network: {peers: 500}
oracle: {sample_keys: 3000, snapshots_per_interval: 44}
traffic:
  - {name: archive, keys: 10_000}
  - {name: uploads, keys: 150_000, start: 1h, duration: 43h, batch_sizes: [1, 10]}
expect:
  dials_per_peer: {max: 170}
  findable_p99_seconds: {max: 600}
  refused_share: {max: 0}
compare:
  set: [traffic.1.keys=4000, "traffic.1.batch_sizes=[1]"]
