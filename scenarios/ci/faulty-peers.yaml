extends: [../faulty-peers.yaml, ../base/ci.yaml]
