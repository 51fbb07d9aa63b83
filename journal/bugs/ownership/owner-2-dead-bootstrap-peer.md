# OWNER-2: a dead bootstrap peer disabled the witness

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With 1 of 100 peers unreachable, an old disk confirmed 60 of 60 provides and announced denied keys.

**Cause.** The lookup of the witness started only from `--bootstrap`, while announcing started from the peer table after a minute.

**Fix.** The lookup also starts from the peer table and from the holders in `witness-holders`. The minute applies only to a node with a bucket.

**Cost.** One more small file in the data directory, which can be deleted.

**Test.** `TestCurrentDiskReachesConclusiveRead/dead_bootstrap_peer` and `TestOldDiskIsSilentUntilConclusiveRead/no_peer`.
