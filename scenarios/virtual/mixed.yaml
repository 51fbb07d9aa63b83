extends: [../mixed.yaml, ../base/virtual.yaml]
