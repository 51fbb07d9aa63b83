# BUCKET-26: a node with a full disk could not start without its bucket

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With the bucket down and no byte free, step 2 of the outage runbook exited with 1, so no take-down was possible.

**Cause.** The first start without the bucket must record that in the checkpoint, and had no space for it.

**Failed attempt.** The start deleted one spare segment and wrote the checkpoint again. Another independent tester (a model) showed that on ext4 with reserved blocks, filled by root, an unprivileged daemon cannot use the freed blocks. Each start still failed and deleted one more spare, so that later denials got 429. The change was reverted.

**Status.** Open. Not tried: writing the checkpoint into the allocated blocks of a spare, and renaming it.

**Test.** `TestReplicatedStoreDetachesOnFullDisk`, an expected failure. It also requires that the failed start keeps every spare.
