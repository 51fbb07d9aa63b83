# KB13: an outage in which only candidates failed was not detected

**Found by** generated scenario 3601; see [the coverage estimate](../../design/coverage-estimate.md#retries).

**Symptom.** A quarter of the keyspace failed its first visits during an outage, and the node counted as online.

**Cause.** Only failures of live peers counted toward an outage, and discovery visits none of them.

**Fix and cost.** First failures of candidates also lead to the probe of [PLAN-30](plan-30-findable-in-a-total-outage.md). A confirmed outage undoes them.

**Test.** `TestOutageInWhichOnlyCandidatesFailIsDetected`.
