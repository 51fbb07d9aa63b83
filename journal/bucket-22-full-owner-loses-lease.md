# BUCKET-22: an owner that wrote on a full disk does not regain its lease (open)

**Found by** an independent tester (a model) of the fixes.

**Symptom.** The only node of a bucket took a remove after its disk filled, and then lost its lease in a pause of the bucket. It confirmed no further remove. 8a274e8 does the same.

**Cause.** Before a claim, `applyPending` saves the position of the entries that the node has read, its own included. That write needs space.

**Why it is open.** [The claim without a write](bucket-8-standby-exits.md) covers only an owner whose saved position is current. There was no time to extend it.

**Expected failure.** `TestOwnerThatRemovedKeysOnFullDiskRegainsLease`.
