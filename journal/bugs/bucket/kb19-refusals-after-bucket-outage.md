# KB19: ingest was refused for 20 minutes after a bucket outage (not reproduced)

**Found by** the author (a model) of the failover benchmark, with 109 million keys.

**Symptom.** After an outage of 35 s the capacity read 27.8 million keys, and 263,475 calls got 429.

**Cause.** Not traced. The outage stops all transfers, and [PLAN-3](../planning/plan-3-pause-collapses-capacity.md) had the same symptom after a pause.

**Fix.** That of PLAN-3, if it is the cause.

**The repetition,** on one machine with the chunk scheduler and its capacity model: 102 million keys, a backlog of 2.4 billion records, 20,000 new keys/s, and MinIO paused for 35 s. No call was refused,
and the calls resumed 1.8 s after MinIO. The capacity was unknown before and after the outage, and the standby took the next term, so the run does not show that a measured capacity survives one.

**Test.** Those of PLAN-3. None has this size.
