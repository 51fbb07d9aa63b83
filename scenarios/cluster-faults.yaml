description: Four members under skewed provides and removes, through every fault of members and of the bucket
compression: 240
duration: 24h
network: {peers: 100, kind: lightweight, churn: 0.05}
cluster: {members: 4, lease: 3s, bucket_latency: 30ms}
oracle: {sample_keys: 5000, snapshots_per_interval: 110}
traffic:
  - {name: archive, keys: 20_000}
  - {name: uploads, keys: 40_000, start: 1h, duration: 21h, batch_sizes: [1, 100]}
  - {name: hot, operation: mixed, from: archive, zipf: 1.2, keys: 10_000, start: 1h, duration: 21h, batch_sizes: [1, 10]}
  - {name: datasets, operation: datasets, keys: 1000, start: 1h, duration: 21h, batch_sizes: [20]}
events:
  - {at: 3h, action: stop, members: [0], duration: 10m}
  - {at: 5h, action: kill, members: [1], duration: 30m}
  - {at: 7h, action: pause, members: [2], duration: 40m}
  - {at: 9h, action: wipe, members: [3], duration: 10m}
  - {at: 11h, action: isolate, members: [0], duration: 40m}
  - {at: 13h, action: bucket_outage, members: [1], duration: 40m}
  # Requests that outlast the lease, and then arrive.
  - {at: 15h, action: slow_bucket, members: [2], latency: 8s, duration: 40m}
  - {at: 17h, action: wipe, members: [0, 1], duration: 10m}
  - {at: 20h, action: destroy, members: [3]}
  # This suspends P2 for the rest of the run.
  - {at: 21h30m, action: bucket_outage, duration: 20m}
expect:
  failed_keys: {max: 0}
