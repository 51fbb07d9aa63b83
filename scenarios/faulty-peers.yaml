description: A quarter of the peers faulty, and one prefix unreachable for 20 h
extends: [base/reference.yaml]
duration: 56h
network:
  classes:
    - {share: 0.05, slowdown: 10}
    - {share: 0.03, record_rate: 2000}
    - {share: 0.03, record_rate: 2000, resets_streams: true}
    - {share: 0.03, connection_rate: 2}
    - {share: 0.03, trim_after: 2s}
    - {share: 0.03, discards: true}
    - {share: 0.02, never_reads: true}
    - {share: 0.03, false_routing: true}
events:
  - {at: 26h, action: partition, prefix: "010", duration: 20h}
expect:
  slot_delay_graces: {max: 1}
  retry_dial_share: {max: 0.2}
