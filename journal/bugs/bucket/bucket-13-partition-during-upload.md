# BUCKET-13: a partition during an upload doubled the failover time

**Found by** an independent tester (a model) of replication. With the owner cut off inside a commit of 50,000 keys, the failover took 30.3 to 30.6 s at a lease of 15 s.

**Cause.** The standby's requests for the next entry got no answer until MinIO gave up that entry's upload. This was inferred from the timing, not traced in MinIO.

**Fix.** An entry of over 256 KiB is a multipart upload, of which only the completion is conditional and needs the name. The object is the same, so the format is unchanged.
The node tests at start that the store honours that condition, and otherwise keeps single requests. The tester's script then measured 13.9 s. In 160 races of four writers on MinIO 2025-01, each had one winner.

**Failed attempts.** An entry under a name of its own, with a small reference in the log, took 14.4 s. But 8a274e8 exits at such a reference, so one large call made a rollback impossible.
A server-side copy would keep the format, but MinIO 2025-01 ignored `If-None-Match` on a copy and overwrote the object.

**Open** for a partition within the single request of a smaller entry, and for stores that fail the test. A build that staged every entry raised the median of 300 provides of one key from 5.4 to 6.3 ms to 11.2 to 14.6 ms, in three alternate runs each against MinIO on loopback.
It also triples the round trips and the billed requests of every call, to save 15 s in a rare failover, and does not help a store that fails the test. It was not kept.

**Cost.** Three requests instead of one for a commit of over about 6,500 keys; the speed of a bulk load was not measured again. An interrupted upload stays until the store expires it.

**Tests.** `TestInterruptedUploadDoesNotDelayFailover`, `TestUnconditionalStagedWritesAreNotUsed`, `TestMinIOStagedWritesHaveOneWinner`. `TestInterruptedUnstagedUploadDoesNotDelayFailover` is an expected failure.

**Shards.** A shard commits at most every 200 ms, so the two further round trips cost it no throughput. It stages every entry of over 1 KiB, unless a probe shows
that the store answers a read of a name whose conditional upload has stalled. The probe is there for the bill: staging triples the writes on a store that needs none of it.
It runs once a process, and an error counts as "blocks". With a fake store that locks for 30 s, the failover after a stalled commit of 100 keys fell from 30 s to the lease
(`TestInterruptedSmallCommitOfAShardDoesNotDelayFailover`). `TestMinIOStalledUploadBlocksItsName` confirms the cause on MinIO. The probe has not run against AWS.
A single daemon keeps the higher threshold, because each of its calls would wait for those round trips.

**Rejected on paper.** A claim at the next index, which skips the blocked one, is safe only if the owner checks for it after each write: one more round trip for every store.
