description: Under a trickle of uploads, the first announcement of reduced/real-time ends within 45 minutes
extends: [real-time.yaml]
windows:
  - {name: steady, start: 45m, end: 65m, expect: {min_findable_share: {min: 0.99}}}
