# BUCKET-26: a node with a full disk could not start without its bucket

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With the bucket down and no byte free, step 2 of the outage runbook exited with 1, so no take-down was possible.

**Cause.** The first start without the bucket must record that in the checkpoint, and had no space for it.

**Fix.** It deletes one spare segment and writes the checkpoint again.

**Cost.** Removes then have a quarter less of preallocated log, until the disk has space.

**Test.** `TestReplicatedStoreDetachesOnFullDisk`.
