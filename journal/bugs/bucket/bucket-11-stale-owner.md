# BUCKET-11: a stale node kept the lease beside a current standby

**Found by** an independent tester (a model) of replication. The last owner ran without the bucket and made no commit. Both nodes then started with the bucket, the other one first.
It was stale, and refused provides for good.

**Cause.** The witness was ahead of that node's disk, and staleness had no effect on the lease.

**Fix.** A stale owner's entries carry the version of its disk. A standby that has published a later one claims at once, and answers only after the owner's lease has lapsed.
The lease moves only towards higher versions, so two stale nodes do not alternate. Releasing the lease whenever a node is stale was rejected, because it would
interrupt the sync that heals a node without a standby.

**Cost.** One optional field in an entry, and one lease without answers at the handover.

**Test.** `TestStandbyWithLaterWitnessReplacesStaleOwner` in `internal/replica`.
