# KB19: ingest was refused for 20 minutes after a bucket outage (never run again)

**Found by** the author (a model) of the failover benchmark, with 109 million keys.

**Symptom.** After an outage of 35 s the capacity read 27.8 million keys, and 263,475 calls got 429.

**Cause.** Not traced. The outage stops all transfers, and [PLAN-3](../planning/plan-3-pause-collapses-capacity.md) had the same symptom after a pause.

**Fix.** That of PLAN-3, if it is the cause. `keysweep-sim failover --rate 20000` needs a bulk load of 100 million keys, and has not been repeated.

**Test.** Those of PLAN-3. None has this size.
