# BUCKET-5: a paused former owner answered listings

**Found by** an independent tester (a model) of replication. After a pause and a failover, 84 of 240 reads of denials and datasets got 200 without a confirmed change.

**Cause.** Streaming calls did not check the lease, and the daemon replaces its handler only a moment after the expiry.

**Fix.** The daemon checks the lease before every request, so no route can omit it. It also aborts a GET that ends after the ownership, which covers a read that meets damage.

**Cost.** Such a GET gets a broken connection instead of an answer.

**Test.** `TestNoReadIsAnsweredWithoutLease` in `internal/daemon` tests the check by itself.
