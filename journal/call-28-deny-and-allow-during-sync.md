# CALL-28: a sync undid a denial that an allow had ended during it

**Found by** a lead of unknown origin, which the developer (a model) of the keystore reproduced in a test.

**Symptom.** A sync listed a key, and the key was denied and allowed while the sync ran. The sync then gave it a plain hold, although such a key needs a new provide or sync.

**Cause.** A remove overrides a running sync, and a denial did not. It was enforced only while it lasted.

**Fix.** A denial overrides the sync as a remove does. An allow forbids the restart of a sync after a failover, which would forget that override.

**Cost.** During a sync, 14 bytes for each denied key. An allow between the start of a sync and a failover makes `keysweep sync` exit with 4, as a provide does.

**Tests.** `TestDenialWinsOverSyncAlsoAfterAllow`, `TestSyncRestartsOnlyIfItUndoesNoCall`.
