# STORE-19: a used spare segment blocked writes that add no key

**Found by** an independent tester (a model) of the fixes.

**Symptom.** After a remove on a completely full disk, 80 MiB were freed. A shrinking replacement still got 429, until the disk was emptied.

**Cause.** `checkRemovalReserve` fails while the log is in a spare. Only `AllocateSpares` ends that, and it ran only once the whole reserve was free.

**Fix.** The spares are allocated again as soon as they fit beside the reserve for removals: at 21 MiB plus one shard's tables. The next full disk then also has its 14 MiB of log again.

**Rejected on paper.** Letting such writes ignore a used spare would, under a quota or without inodes, let them fill the log that removals need ([STORE-16](store-16-provides-use-spares.md)).

**Cost.** The spares take their 14 MiB earlier.

**Test.** `TestShrinkingSyncUsesReserveAfterSpareWasUsed`.
