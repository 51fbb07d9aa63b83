extends: [../virtual/latency-burst.yaml]
description: At 667 keys/s for 15 minutes on 1,000 peers, keys are findable within 10 minutes
network: {peers: 1000}
oracle: {sample_keys: 2000}
traffic:
  - {name: archive, keys: 5000}
  - {name: burst, keys: 600_000, start: 3h, duration: 15m}
