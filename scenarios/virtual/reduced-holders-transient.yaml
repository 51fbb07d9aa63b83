description: With 19 holders, a further peer may lack a key if it is young and the churn is transient
extends: [reduced-holders.yaml]
network:
  peers: 200
  churn: 0.045
  classes:
    - {share: 0.05, slowdown: 10}
    - {share: 0.1, churn_weight: 241}
windows:
  - {start: 22h, end: 66h, expect: {records_per_key: {max: 30.5}, dials_per_peer: {max: 160}}}
expect: {share_at_most_17_holders: {max: 0.03}}
