# BUCKET-17: a failed reseed disabled the intact bucket

**Found by** an independent tester (a model) of the operator's tools. With one flipped bit in a table, `reseed` failed, and afterwards no node could use the bucket. Interrupted reseeds also left their chunks for good.

**Cause.** The old history was sealed, and the disk given a new history's ID, before the upload had read the tables.

**Fix.** `reseed` waits for the lease first, and seals only after the upload, at the same index, so it fails if a node has written meanwhile. A disk of an unknown history
is restored if its lineage shows that the bucket has its commits. A successful reseed deletes the objects of those that never published a history.

**Cost.** A reseed lists the whole prefix. After a failed one, the disk downloads a snapshot.

**Test.** `TestReseed` in `internal/replica`, which fails at 8a274e8.
