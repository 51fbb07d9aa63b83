extends: [../pause.yaml, ../base/virtual.yaml]
