description: Catch-up after a pause beyond the TTL, with peers that rate-limit
extends: [base/reference.yaml]
duration: 80h
network:
  classes:
    - {share: 0.05, slowdown: 10}
    - {share: 0.1, record_rate: 2000}
    - {share: 0.1, record_rate: 2000, resets_streams: true}
    - {share: 0.1, connection_rate: 2}
events:
  - {at: 4h, action: pause, duration: 49h}
