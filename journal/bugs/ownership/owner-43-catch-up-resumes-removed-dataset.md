# OWNER-43: the catch-up runbook announced a dataset that was removed since the backup

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A dataset with a name of its own was backed up and removed. After "Restore" and "Catch up", its 100 keys were saved on a node that was not stale.

**Cause.** The runbook updated only the datasets below `/srv/cars`, and then resumed.

**Fix.** The review before the catch-up lists the other datasets, which the operator removes or writes again. No file says which of them still exist, so the step cannot be automatic.

**Cost.** One more step.

**Test.** `TestReleaseRunbooks`, subtest `lost disk`.
