# BUCKET-13: a partition during an upload doubled the failover time

**Found by** an independent tester (a model) of replication. With the owner cut off inside a commit of 50,000 keys, the failover took 30.3 to 30.6 s at a lease of 15 s.

**Cause.** The standby's requests for the next entry got no answer until MinIO gave up that entry's upload. This was inferred from the timing, not traced in MinIO.

**Fix.** An entry of over 128 KiB is uploaded under a name of its own, and the log gets a small reference to it. The claim must take the owner's next index, so no fix without a format change was found.
A partition inside a smaller upload can still delay a failover; at 45 Mbit/s such an upload lasts at most 23 ms.

**Cost.** A commit of over about 3,000 keys takes two writes in sequence, and a standby two reads. Not measured. 8a274e8 exits at a reference with "upgrade keysweep", so standbys are upgraded first.

**Test.** `TestInterruptedUploadDoesNotDelayFailover` in `internal/replica`, which fails at 8a274e8.
