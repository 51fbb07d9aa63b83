description: The demo on a cluster of three members, which loses one
extends: [demo.yaml]
# A minute, so that a failover fits into the grace.
compression: 1320
cluster: {members: 3, lease: 2s}
events:
  - {at: 6h36m, action: destroy, members: [1]}
# The oracle excuses failed and refused calls during a failover, but these clients repeat them.
expect:
  failed_keys: {max: 0}
  refused_share: {max: 0}
