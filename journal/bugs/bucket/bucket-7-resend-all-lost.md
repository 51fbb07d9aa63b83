# BUCKET-7: a confirmed `resend --all` was lost in a kill

**Found by** an independent tester (a model) of replication. With the owner killed directly after the call, its successor resent 24 to 40 of 10,000 records.

**Cause.** The call changed the ledger in memory only, until the next checkpoint at most 5 s later.

**Fix.** The call writes a checkpoint of each network's ledger, to the bucket and the disk, before it returns. A lock orders it with the periodic checkpoint, so that an older one cannot overwrite it.

**Cost.** The call takes as long as a checkpoint of the whole ledger, and fails with `ErrDiskFull` on a disk without space.

**Test.** `TestResendAllSucceedsOnlyOnceItIsStored` in the root package.
