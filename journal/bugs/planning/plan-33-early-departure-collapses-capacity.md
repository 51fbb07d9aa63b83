# PLAN-33: a mass departure in the first grace cut the capacity

**Found by** an independent tester (a model) of the announcer.

**Symptom.** After 10 of 40 peers had failed one visit each, `capacity_keys` fell from 227,943 to 61,596, and a provide that needed a quarter of the bandwidth got 429.

**Cause.** The steady turnover leaves out the outliers among its samples of one grace each, but took the first sample as it was.

**Fix.** Until two samples are complete, the steady turnover is at most the reference churn.

**Cost.** For its first two graces, a node in a network with higher lasting churn accepts up to 50% utilization at the reference churn. That is less than it accepts before its first measurement.

**Test.** `TestSteadyTurnoverIgnoresAMassDepartureInTheFirstGrace`.
