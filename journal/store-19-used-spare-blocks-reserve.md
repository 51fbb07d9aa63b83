# STORE-19: a used spare segment blocks writes that add no key (open)

**Found by** an independent tester (a model) of the fixes.

**Symptom.** After a remove on a completely full disk, 80 MiB were freed. A shrinking replacement still got 429, until the disk was emptied.

**Cause.** `checkRemovalReserve` fails while the log is in a spare. Only `AllocateSpares` ends that, and it runs only once the whole reserve is free.

**Why it is open.** It was found too late to fix and test.

**Expected failure.** `TestShrinkingSyncUsesReserveAfterSpareWasUsed`.
