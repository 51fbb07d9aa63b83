description: One IP group has most peers of a sixteenth of the keyspace, and Kubo's clients ignore them
mode: virtual
duration: 58h
network:
  peers: 600
  rtt: {median: 100ms, sigma: 0.5}
  classes:
    - {share: 0.28, prefix: "0110", shares_ip_group: true}
clients: {lookups: 30}
oracle: {sample_keys: 500, snapshots_per_interval: 22}
traffic:
  - {name: archive, keys: 500, prefix: "0110"}
expect:
  lookup_found_share: {min: 1}
  # 21 for the closest peers, and almost as many for those outside the group.
  records_per_key: {min: 35, max: 50}
