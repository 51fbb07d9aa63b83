# BUCKET-3: an older bucket replaced a newer disk

**Found by** an independent tester (a model) of replication. The object store was restored from a backup, and the last owner had run without `--bucket` meanwhile.
At its next start it deleted its keystore, and lost 4,000 of 5,000 keys.

**Cause.** A disk that had made no commit without the bucket was replaced with no look at the log. So were a damaged disk, one whose position was pruned,
and a standby that met a gap.

**Fix.** Each of these first compares the disk's lineage with the bucket's ([BUCKET-4](bucket-4-diverged-disk.md)). A disk that is ahead or has diverged is refused.
One for which there is no proof either way, or whose commits a reseed dropped, is kept under another name. A keystore that does not open is compared by its checkpoint.

The same mistake had two more forms, in which the bucket goes back under running nodes. A standby claimed after the gap; it now reads its last entry again first.
An owner wrote on after the gap, which no other node can cross; it now lists its log once in each lease, and uploads a whole snapshot if an entry is gone.
Until that snapshot is complete, its disk is the only copy. A check with each write would double the requests, and was not built.

**Cost.** One list request for each lease, and one read for each claim.

**Tests.** `TestOlderBucketReplacesNoCommit`, `TestRollbackUnderRunningNodes` and the storage faults of `TestModel` in `internal/replica`. All fail at 8a274e8.
