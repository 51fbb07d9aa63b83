# CALL-14: dataset writes and `allow` bypassed admission, and duplicates counted twice

- **Found by** three independent testers (models), of call histories, the clients and the capacity model.
- **Symptom.** Concurrent dataset writes saved several times the capacity. `allow` left 100,001 keys at a capacity of 31,912.
  Of two concurrent provides of the same keys, at 55% of the capacity, one got 429.
- **Cause.** Datasets and syncs released their reservation before the commit, and `allow` took none. A refusal rested on a count of new keys that a concurrent commit was about to outdate.
- **Fix.** Every write that saves keys holds a `reservation` until its commit, and the load is measured under the same mutex. A refused write waits for
  the admitted ones, counts its new keys again, and only then fails. Refusals that fail no call, which include a sync's probe of the capacity, do not show in stats.
- **Cost.** A refused call waits for the commits in progress and counts its keys twice; not measured. `allow` can get 429.
- **Tests.** `TestConcurrentBulkWritesStayWithinCapacity`, `TestConcurrentProvidesOfSameKeysCountOnce`, `TestAllowIsRefusedBeyondCapacity`.
