extends: [../datasets.yaml, ../base/virtual.yaml]
network: {peers: 300}
