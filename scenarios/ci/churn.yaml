extends: [../churn.yaml, ../base/ci.yaml]
