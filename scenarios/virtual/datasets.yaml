extends: [../datasets.yaml, ../base/virtual.yaml]
