extends: [../crashes.yaml, ../base/virtual.yaml]
