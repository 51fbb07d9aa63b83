# OWNER-18: "Catch up" resumed after a refused sync

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The block exited with 0, and 3,000 removed keys were announced.

**Cause.** Nothing stopped it before `resume`.

**Fix.** Its commands are joined by `&&`.

**Cost.** None.

**Test.** `TestReleaseRunbooks/lost_disk` runs the block without `set -e` and with a missing list.
