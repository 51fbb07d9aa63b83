# OWNER-8: a sync ended staleness although the disk lacked denials

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The machine was lost 3 s after its first `deny`. A sync on the backup announced 50 of 50 denied keys.

**Cause.** Only the next heartbeat told that the identity uses denials.

**Fix.** The first denial or dataset is confirmed after a publication. A stale node that finds no witness assumes that it lacks denials.

**Open.** A first denial while no peer answers is confirmed with a warning, because a take-down must work offline. If the machine is lost before it reaches a peer, nothing elsewhere shows the denial. Assuming one after every crash would close that, but then a sync would never replace a crashed machine.
Failing the call although its denial is in effect would only rename the loss, and would break take-down scripts that run offline.

**Cost.** The first such call waits for two round trips, and for at most 15 s. A backup whose witness has expired needs `resume`.

**Test.** `TestSyncEndsNoStalenessIfDenialsMayBeMissing`. The open case is an expected failure in `TestOldDisksWithoutEvidence`.
