description: 45 peers closest to the only key discard its record, for longer than the record TTL
extends: [censoring-peers.yaml]
network:
  classes:
    - {share: 0.045, prefix: "011010010110", discards: true}
traffic:
  - {name: censored, keys: 1, prefix: "011010010110"}
