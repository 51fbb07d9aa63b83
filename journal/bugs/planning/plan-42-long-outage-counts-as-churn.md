# PLAN-42: a long outage counted as churn

**Found by** an independent tester (a model), as a lead.

**Symptom.** After an outage of 3 minutes, the model reported a churn of 22% an hour among 80 peers of which none had left.

**Cause.** [PLAN-37](plan-37-short-outages-inflate-churn.md) takes a failure back only within 75 s.

**Fix.** The reported churn leaves out what remains of the failures that began a confirmed outage, also while it lasts.

**Cost.** None. The probe period and the coverage still use the higher value, which errs toward more probes and a lower coverage.

**Test.** `TestLongOutageCountsAsNoChurn`.
