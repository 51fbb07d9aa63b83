# PLAN-61: a lowered connection cap let a drill take the identity

**Found by** a developer (a model), while reading the fix of [OWNER-10](../ownership/owner-10-drill-silences-owner.md).

**Symptom.** In a test on a simulated DHT, an owner's cap fell to one outbound connection, and its requests then waited 30 s each. A drill's `resume` succeeded without `--take-over`. It was not run on real processes.

**Cause.** The witness tells how long its publisher can be silent, but the publication of the longer time already waited under the new cap.

**Fix.** Before it lowers the cap, the node publishes that it can be silent for 4 minutes. The next heartbeat has the time for the new cap.

**Cost.** A reload that lowers the cap takes two more round trips, and at most 2 s, after which the cap falls without the publication. The first limit was 15 s, and an independent tester (a model) found that it delayed the stop of an offline node. If the node crashes before its next heartbeat, a successor waits for 4 minutes.

**Tests.** `TestDrillHearsOwnerWhoseCapIsLowered`, `TestSilentPeersDelayALowerCapOnlyBriefly`.
