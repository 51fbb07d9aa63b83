# OWNER-4: a stale node confirmed an upload that began earlier

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `dataset add` exited with 0, and saved 5,000 keys that were sent after the node reported `superseded`.

**Cause.** Staleness was checked only at the start of a call.

**Fix.** Provides, resends, dataset uploads and syncs check it again after their last commit, and uploads also before each batch. A sync or replacement that began on a stale node still succeeds, because that is how one catches up.

**Failed attempt.** Checking the lease after the commit too made a call fail whose commit was already in the bucket. `TestNodeWithoutLeaseSendsNoRecord` showed that.

**Cost.** A call that gets 503 may have saved its keys on the stale disk. One more mutex acquisition for each check; not measured.

**Test.** `TestUploadFailsIfNodeIsSupersededBeforeItsCommit`.
