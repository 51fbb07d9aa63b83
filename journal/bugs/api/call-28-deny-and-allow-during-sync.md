# CALL-28: a sync undid a denial that an allow had ended during it

**Found by** a lead of unknown origin, which the developer (a model) of the keystore reproduced in a test.

**Symptom.** A sync listed a key, and the key was denied and allowed while the sync ran. The sync then gave it a plain hold, although such a key needs a new provide or sync.

**Cause.** A remove overrides a running sync, and a denial did not. It was enforced only while it lasted.

**Fix.** A denial overrides the sync as a remove does. It also forbids the restart of the sync after a failover, which would forget that override.

**Failed attempt.** At first only the allow forbade the restart. An independent tester (a model) of the fix sent the allow after the restart, and the key was saved.

**Cost.** During a sync, 14 bytes for each denied key. A denial between the start of a sync and a failover makes `keysweep sync` exit with 4, as a provide does.

**Tests.** `TestDenialWinsOverSyncAlsoAfterAllow`, `TestSyncRestartsOnlyIfItUndoesNoCall`.
