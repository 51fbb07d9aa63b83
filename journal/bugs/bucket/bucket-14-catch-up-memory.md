# BUCKET-14: a standby took 1,550 MiB to catch up

**Found by** an independent tester (a model) of stored data, with 70 small calls followed by 6 million keys in calls of 200,000.

**Cause.** The read window grew to 64 on the small entries, and the large ones were then read at once.

**Fix.** Each position has the size of all bodies so far. A standby first reads the last entry of its window, and halves the window until the bodies fit 32 MiB.

**Cost.** One to six more reads for each window. Their time was not measured.

**Test.** `TestStandbyReadsBoundedBytesAtOnce` in `internal/replica`, which fails at 8a274e8.
