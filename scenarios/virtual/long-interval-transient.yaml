description: An interval of 44 hours under transient churn
extends: [long-interval.yaml]
network:
  # Undialable entries count toward churn but hardly leave, so this replaces 5% of the live peers.
  churn: 0.045
  classes:
    - {share: 0.05, slowdown: 10}
    - {share: 0.1, churn_weight: 241}
windows:
  - {start: 88h, end: 132h, expect: {records_per_key: {max: 52}}}
