description: The records per key when a tenth of the peers cause nearly all of 5% hourly churn
extends: [record-cost.yaml]
# Single intervals differ by over a record a key, so the mean needs four of them.
duration: 132h
network:
  # Undialable entries count toward churn but hardly leave, so this replaces 5% of the live peers.
  churn: 0.045
  classes:
    - {share: 0.05, slowdown: 10}
    - {share: 0.1, churn_weight: 241}
windows:
  - {start: 44h, end: 132h, expect: {records_per_key: {max: 36}, dials_per_peer: {max: 70}}}
