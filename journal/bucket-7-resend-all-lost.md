# BUCKET-7: a confirmed `resend --all` is lost in a kill

**Found by** an independent tester (a model) of replication. With the owner killed directly after the call, its successor resent 24 to 40 of 10,000 records.

**Cause.** The call changes the ledger in memory only, until the next checkpoint at most 5 s later.

**Open.** The call should write a checkpoint before it returns. That was not tried, for lack of time.

**Test.** `TestResendAllSucceedsOnlyOnceItIsStored` in the root package, an expected failure.
