description: The budgets without churn, and an even sweep
extends: [../sweep.yaml, ../base/reference.yaml, ../base/virtual.yaml]
network: {churn: 0}
