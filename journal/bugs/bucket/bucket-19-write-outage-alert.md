# BUCKET-19: no alert while the bucket refused writes

**Found by** an independent tester (a model) of the operator's tools. With reads working and writes timing out, `KeysweepBucketUnavailable` did not fire.

**Cause.** Each successful read made the node a `standby` again, which restarted the alert's minute.

**Fix.** After a failed claim the node stays `waiting` until the log has grown. This has no cost.

**Test.** `TestNodeThatCannotClaimStaysWaiting` in `internal/replica`, which fails at 8a274e8.
