description: Three intervals at 5% hourly churn, within the budgets
extends: [base/reference.yaml]
duration: 66h
expect:
  records_per_key: {max: 50}
  dials_per_peer: {max: 70}
  queries_per_peer: {max: 70}
