# PLAN-20: a successful sync set `keeping_up` to false

**Found by** an independent tester (a model).

**Symptom.** After a sync replaced 3% of the keys of a node at 97% of its capacity, `keeping_up` was false for 35 s with no refused call and no pending key.

**Cause.** A sync probes the capacity to decide whether to remove first, and admission stored the failed probe as a refusal.

**Fix.** The probe is a provisional request, whose refusal is not stored. The tester's script was not rerun.

**Cost.** Not measured.

**Test.** `TestSuccessfulSyncNearCapacityRecordsNoRefusal`, which fails if the probe is not provisional.
