extends: [../faulty-peers.yaml, ../base/virtual.yaml]
