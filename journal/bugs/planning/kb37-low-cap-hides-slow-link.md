# KB37: a low connection cap hides a slow link

**Found by** the author (a model) of [admission](../../design/admission.md), as a suspicion. A reviewer (a model) confirmed it in virtual time.

**Symptom.** On a link of 80 bytes/s that it was not told about, a node with 2 connections saved all 3,100 keys, at a utilization of 15. With 16 connections it saved 1,360.
At 5% hourly churn 18% of the checks then failed P2, against 1%.

**Cause.** By the code, the link counts as measured only when twice the streams deliver no more. The cap prevents that experiment.

**Fix.** Long transfers that take the connections [count as a measurement](../../design/link-measurement.md). The node saves about 1,800 keys.

**Test.** `virtual/low-cap-slow-link`.
