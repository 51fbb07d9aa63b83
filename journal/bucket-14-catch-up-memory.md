# BUCKET-14: a standby took 1,550 MiB to catch up

**Found by** an independent tester (a model) of stored data, with 70 small calls followed by 6 million keys in calls of 200,000.

**Cause.** The read window grew to 64 on the small entries, and the large ones were then read at once.

**Fix.** Large entries are references ([BUCKET-13](bucket-13-partition-during-upload.md)), and each position has the size of all bodies so far. A standby reads only the bodies that fit 32 MiB, and at least one.
Entries that 8a274e8 wrote have no references, so the bound does not apply to them until a snapshot has replaced them.

**Cost.** References beyond the bound are read again.

**Test.** `TestStandbyReadsBoundedBytesAtOnce` in `internal/replica`, which fails at 8a274e8.
