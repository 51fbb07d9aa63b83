# KB36: keys are refused under half utilization after the churn falls (open)

**Found by** the author (a model) of [admission](../../design/admission.md), as a margin in seed 279. That seed passes, because it has no call at that time.

**Symptom.** A node is at its capacity at 5% hourly churn. An hour after the churn ends, it refuses a call that would leave its link 35% utilized.

**Cause.** The capacity uses the mean churn of the last 11 graces.

**Fix.** None is possible for the first hours: they look like a pause in lasting churn, and keys that were accepted cannot be refused later. The low capacity in the first hours of a small network was not run again.

A node that can keep [19 holders](../../design/holders.md) is not affected by calculation: its capacity takes 52% of the link even without churn.

**Test.** The expected failure `open/refusal-after-churn-falls`.
