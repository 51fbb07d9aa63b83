# OWNER-18: "Catch up" resumed after a refused sync

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The block exited with 0, and 3,000 removed keys were announced.

**Cause.** Nothing stopped it before `resume`.

**Fix.** Its commands are joined by `&&`. The runbook also covers two states that the block leaves: damage that stays listed for a lost dataset,
and denials that were ended after the backup. That text has no test.

**Cost.** None.

**Test.** `TestReleaseRunbooks/lost_disk` runs the block without `set -e` and with a missing list.
