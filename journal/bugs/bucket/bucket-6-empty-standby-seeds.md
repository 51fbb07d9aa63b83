# BUCKET-6: an empty standby won the first seeding

**Found by** an independent tester (a model) of replication. The node with the keys started first, and an empty one during its upload. The first exited, and `keys` listed 0 of 10,000.

**Cause.** A seeding becomes visible only at its end, and an empty disk is quicker.

**Fix.** A disk with commits first creates the object `seeding`. An empty disk that finds it waits, also if that seeding is interrupted. A timeout was rejected:
it would let the empty node win whenever the other is down for long enough.

**Cost.** If the node with the keys is lost during its seeding, the operator deletes that object. An empty node that starts first still seeds.

**Test.** `TestEmptyDiskWaitsForSeeding` in `internal/replica`, which fails at 8a274e8.
