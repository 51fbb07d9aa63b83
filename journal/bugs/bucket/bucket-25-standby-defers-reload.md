# BUCKET-25: a standby deferred a reload until its failover

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** SIGHUP did nothing on a standby. At the failover it read the file as it was then, so a later typo lost the new limits.

**Cause.** Only a running node handled the signal, and a standby has none.

**Fix.** The process handles the signal, and passes the last valid limits to each node that it starts.
Another independent tester (a model) then saw 20 connections at a reloaded cap of 4, in 2 of 8 failovers: the node began its witness lookup before it got the limits. They are now in its config.

**Cost.** None.

**Tests.** `TestNodeWithoutTheLeaseReloadsAtOnce`, `TestNodeStartsWithReloadedLimits`.
