extends: [../resize.yaml, ../base/virtual.yaml]
