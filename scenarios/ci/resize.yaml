extends: [../resize.yaml, ../base/ci.yaml]
compression: 1320
