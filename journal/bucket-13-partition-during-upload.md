# BUCKET-13: a partition during an upload doubled the failover time

**Found by** an independent tester (a model) of replication. With the owner cut off inside a commit of 50,000 keys, the failover took 30.3 to 30.6 s at a lease of 15 s.

**Cause.** The standby's requests for the next entry got no answer until MinIO gave up that entry's upload. This was inferred from the timing, not traced in MinIO.

**Open, after an attempt that was undone.** An entry of over 128 KiB was uploaded under a name of its own, with a small reference in the log. The failover then took 14.4 s.
But 8a274e8 exits at such a reference, so one large call made a rollback impossible, which is worse than 15 s more in a rare failover. The claim must take
the owner's next index, so no fix without a format change was found. It needs two releases: one that reads references, and then one that writes them.

**Test.** `TestInterruptedUploadDoesNotDelayFailover` in `internal/replica`, an expected failure.
