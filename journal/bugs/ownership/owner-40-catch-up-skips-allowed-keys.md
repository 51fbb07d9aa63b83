# OWNER-40: the catch-up runbook left out the keys that were allowed since the backup

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** 50 keys were denied, backed up, allowed and provided. After "Restore" and "Catch up" they were not saved, and `verify` printed 100%.

**Cause.** The runbook repeated the allows after the sync. The sync had skipped those keys, and `allow` saves only the keys of datasets.

**Fix.** A step before the catch-up lists the denials that `takedowns.txt` lacks, and allows them. The operator reads that list: an automatic allow would
announce content whose take-down was never recorded, and peers cannot withdraw a record. The catch-up then denies `takedowns.txt` again before it resumes.

Two other procedures had the same kind of omission. Undoing a take-down did not say to provide the plain keys again. A rollback to a version with denials
saved them for the next upgrade, which denied and removed the keys that were allowed in between.

**Cost.** One more step.

**Test.** `TestReleaseRunbooks`, subtests `lost disk` and `upgrade`.
