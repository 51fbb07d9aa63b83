description: One node with 350 million keys on 60,000 peers at 2x for 88 minutes, on many machines
# For one 8-core node machine, and eight 3-core peer machines with GOMEMLIMIT set.
# For a power loss instead of the kill, pass --set 'events=[{at: 2h14m, action: depart, share: 0.125}]'
# and cut the node's power 83 minutes after the start of simulated time.
extends: [base/reference.yaml]
compression: 2
duration: 2h56m
network:
  peers: 60_000
  kind: lightweight
  rtt: {median: 100ms}
  # The rates were measured on single servers; their shares are guesses.
  classes:
    - {share: 0.55, record_rate: 53_000, trim_after: 2m}
    - {share: 0.35, record_rate: 29_000, trim_after: 2m}
    - {share: 0.02, record_rate: 744, trim_after: 2m}
    - {share: 0.03, record_rate: 124_000}
    - {share: 0.05, slowdown: 10}
nodes: {max_dial_rate: 400, dial_timeout: 10s, rpc_timeout: 10s}
oracle: {sample_keys: 30_000, snapshots_per_interval: 660}
traffic:
  - {name: archive, keys: 350_000_000, batch_sizes: [50_000]}
  # 40,000 keys/s for 5 minutes.
  - {name: burst, keys: 12_000_000, start: 2h10m, duration: 10m, batch_sizes: [100]}
  - {name: uploads, keys: 300_000, start: 10m, duration: 2h44m, batch_sizes: [1, 10]}
  - {name: deletions, operation: remove, from: archive, keys: 200_000, start: 1h10m, duration: 1h44m, batch_sizes: [1, 100]}
events:
  # Each of these suspends P2 until the end, so the first follows the first due keys.
  - {at: 2h14m, action: depart, share: 0.125}
  - {at: 2h46m, action: kill, duration: 1m}
expect:
  saved_keys: {min: 350_000_000}
  peak_rss_bytes: {max: 1_073_741_824}
  simulator_lag_graces: {max: 0.05}
  snapshot_gap_graces: {max: 0.1}
# Keys may regress only for one probe period after the departure.
windows:
  - {name: load, start: 0s, end: 1h30m, expect: {regressed_keys: {max: 0}}}
  - {name: steady, start: 1h30m, end: 2h10m, expect: {min_findable_share: {min: 0.99}, regressed_keys: {max: 0}, refused_share: {max: 0}}}
  - {start: 2h10m, end: 2h13m, expect: {regressed_keys: {max: 0}}}
  - {name: burst, start: 2h10m, end: 2h20m, stream: burst, expect: {findable_p99_seconds: {max: 600}, refused_share: {max: 0}}}
  - {name: repair, start: 2h20m, end: 2h44m}
  - {name: restart, start: 2h44m, end: 2h56m, expect: {regressed_keys: {max: 0}}}
