# As many uploads per region as at full size.
extends: [../virtual/latency-idle.yaml]
network: {peers: 5000}
oracle: {sample_keys: 10_000}
traffic:
  - {name: archive, keys: 10_000}
  - {name: uploads, keys: 170, start: 4h, duration: 7h, batch_sizes: [1]}
