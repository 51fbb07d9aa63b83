# OWNER-11: a current disk became or stayed stale

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A node was `behind` after a crash and a failed fsync, after a sync that preceded its first read, and after a rollback and an upgrade.

**Cause.** The start compared the published commit with the last synced one instead of the last replayed one. A sync counted only on a node that was already stale. A rollback builds a new keystore, which nothing distinguishes from an old one.

**Fix.** The start uses the last commit. A sync on an unverified node is remembered until the first read. The rollback leaves a file, for which the upgrade runbook runs `resume`; the original script hard-codes the old steps, so a copy runs the blocks of the document.

**Cost.** None.

**Test.** `TestUnsyncedLogDoesNotMakeNodeStale`, `TestSyncBeforeFirstRead`, and `TestReleaseRunbooks/upgrade` with `-previous`.

A model that wrote no fix made its own copy of the rollback script, which runs the document's blocks. It passed 2 of 2 runs, and the old steps still fail.
