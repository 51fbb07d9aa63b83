# PLAN-32: the wait for a low `--max-bandwidth` was blamed on the peers

**Found by** an independent tester (a model) of the announcer.

**Symptom.** At 500 to 2,000 bytes/s, 10 to 31 of 40 healthy peers counted as failed within seconds of the start, and `--wait` succeeded with 6 to 14 holders.

**Cause.** The answer timeout of about a second included the time for which the query waited for the node's own limit. Late visits were cancelled to free the few sessions, and counted as failures.

**Fix.** The session reports each such wait, and the timeout starts again after it. Canaries that wait for bandwidth confirm no outage.

**Option not built.** Suspending every timeout while any write waits would let departed peers hold their sessions whenever the limit binds.

**Cost.** Two more planner events for each query under a bandwidth limit; not measured.

**Tests.** `TestWaitForBandwidthMakesNoAnswerLate`, `TestQueryReportsItsWaitForBandwidth`.
