# BUCKET-26: a node with a full disk could not start without its bucket

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With the bucket down and no byte free, step 2 of the outage runbook exited with 1, so no take-down was possible.

**Cause.** The first start without the bucket must record that in the checkpoint, and had no space for it.

**Failed attempt.** The start deleted one spare segment and wrote the checkpoint again. Another independent tester (a model) showed that on ext4 with reserved blocks, filled by root, an unprivileged daemon cannot use the freed blocks. Each start still failed and deleted one more spare, so that later denials got 429. The change was reverted.

**Fix.** A replicated store keeps the file `CHECKPOINT.spare`. On a full disk the start overwrites its blocks and exchanges it with `CHECKPOINT`, through a hard link and two renames.
No block or inode is allocated or freed, so this works any number of times and with reserved blocks. The spare segments are untouched.

**Limit.** A copy-on-write file system needs space for an overwrite. A disk that was full before this build first opened it has no spare.

**Cost.** 16 KiB. After an exchange, unused bytes follow the checkpoint's record, which 8a274e8 ignores too.

**Tests.** `TestReplicatedStoreDetachesOnFullDisk`, `TestWriteFileWithSpareIsAtomicAndRepeatableOnFullDisk`.
