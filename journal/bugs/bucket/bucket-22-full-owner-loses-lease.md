# BUCKET-22: an owner that wrote on a full disk did not regain its lease

**Found by** an independent tester (a model) of the fixes.

**Symptom.** The only node of a bucket took a remove after its disk filled, and then lost its lease in a pause of the bucket. It confirmed no further remove. 8a274e8 does the same.

**Cause.** Before a claim, `applyPending` saves the position, the terms and the state entries that the node has read, its own included. Those writes need space.

**Fix.** [The claim without a write](bucket-8-standby-exits.md) now covers every owner whose own entries end the log. Its saved position stays behind, and terms that the disk has are not written again.
The state entries that only the bucket has pass to the store in memory, which saves them before any later position. A commit whose reply was lost goes into a spare segment.

**Rejected on paper.** Dropping those state entries could revive the marker of a sync, whose restart would undo a confirmed remove.

**Cost.** A lost reply on a full disk can take one of the four spare segments. For a new process, see [BUCKET-28](bucket-28-new-process-on-full-disk.md).

**Test.** `TestOwnerThatRemovedKeysOnFullDiskRegainsLease`.
