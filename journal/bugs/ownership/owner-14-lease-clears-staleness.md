# OWNER-14: every new lease cleared a recorded staleness

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A stale owner of a bucket confirmed up to 544 provides of denied keys after a restart.

**Cause.** The start could not tell the mark of a standby from a staleness that the witness had shown under a lease.

**Fix.** The second records its history and the version of that witness. It lasts until a sync, `resume`, a reseed, or a later witness of the same bucket. Calls also wait for the first lookup of each lease, whatever its result.

**Cost.** A failover takes one lookup longer. Not measured.

**Test.** `TestBucketThatLacksCommitsStaysStale`.
