extends: [../churn.yaml, ../base/virtual.yaml]
