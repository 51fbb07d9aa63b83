# BUCKET-2: a remove after table damage was undone

**Found by** an independent tester (a model) of replication. The remove of a key in a damaged block returned `absent: 1`. The node then restored itself from the bucket,
and the key was saved again.

**Cause.** Only a commit checked for damage. A call without changes wrote a heartbeat and succeeded, and damage ended the ownership only at the next periodic check.

**Fix.** Commits and confirmations without changes share one check. The lease check itself also fails on a damaged store, so reads and announcing stop at the same moment.

**Cost.** A damaged owner stops answering up to a third of a lease earlier.

**Test.** `TestDamagedOwnerConfirmsNothing` in `internal/replica`, which fails at 8a274e8.
