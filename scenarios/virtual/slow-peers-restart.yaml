description: Restarts do not raise the number of keys that a node accepts on slow peers
extends: [slow-peers.yaml]
compare:
  set: ["events=[{at: 12h, action: stop, duration: 1m, repeat: 3, every: 4h}]"]
  max_change: {saved_keys: 0.25}
