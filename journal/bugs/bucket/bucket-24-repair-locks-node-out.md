# BUCKET-24: after `repair`, a node refused its bucket

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a repair of one flipped bit, the node exited at every start, and offered to reseed the bucket from the disk that lacked about 240 keys.

**Cause.** A salvage makes an empty commit, and `--accept-loss` makes more. `compareDisk` took them for calls that ran without the bucket.

**Fix.** The checkpoint records up to which commit only `repair` has written since the disk was detached. The comparison skips those commits, so the bucket restores the disk.
A later tester showed that a replaced checkpoint still caused the exit. It now records its commit, and a disk that is still there is restored and kept, as without the repair.

That record was written at the end, so a `repair` that was killed after a salvage still caused the exit. It now marks its start, and the next open completes the record.

**Cost.** Four fields in `CHECKPOINT`, which earlier builds ignore.

**Tests.** `TestRepairedDiskIsRestoredUnlessItTookCalls`, `TestDiskWithRepairedCheckpointIsRestoredUnlessItTookCalls`, `TestDiskOfKilledRepairIsRestoredUnlessItTookCalls`.
