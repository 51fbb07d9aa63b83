# BUCKET-9: a backup or a damaged ledger was refused after a reseed

**Found by** an independent tester (a model) of replication. A backup from step 2 of the outage runbook exited with "it lacks commits 2 to 2", which the bucket had.
A flipped bit in `state.wal` of the disk that had reseeded gave "it lacks entry 6".

**Cause.** Nothing recorded which commits of an outage a reseed had uploaded. A saved position did not name its history, so the one before the damaged record was looked up in the wrong log.

**Fix.** The lineage ([BUCKET-4](bucket-4-diverged-disk.md)) continues through a reseed, and so shows that the bucket has the backup's commits. A copy that has made commits
of its own has another term, and is still refused. Positions name their history.

**Cost.** Each start of a formerly replicated disk without its bucket writes the checkpoint. A backup that 8a274e8 took during an outage has no terms, and is still refused.

**Test.** `TestDisksAfterReseed` in `internal/replica`, which fails at 8a274e8.
