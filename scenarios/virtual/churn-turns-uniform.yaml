description: Transient churn becomes uniform, and the node stops allowing a deficit
extends: [record-cost-transient.yaml]
duration: 66h
oracle: {snapshots_per_interval: 110}
events:
  - {at: 30h, action: churn, share: 0.05}
windows:
  - {start: 44h, end: 66h, expect: {records_per_key: {max: 43}}}
