# OWNER-19: the next `dataset sync` removed a moved dataset

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After "Adding a node" and the usual sync on the new node, 200 of 200 moved keys were saved on neither.

**Cause.** The runbook named the dataset by a path in `/srv/cars` at which the new node had no file.

**Fix.** The file is copied first, and the new node's own sync adds it. The tester's script hard-codes the old steps, and was not rerun.

**Cost.** None.

**Test.** `TestReleaseRunbooks/content` syncs the new node again after the move.
