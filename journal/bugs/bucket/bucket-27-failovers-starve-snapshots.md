# BUCKET-27: frequent failovers starved the snapshots

**Found by** an independent tester (a model) of replication.

**Symptom.** While each owner's term was shorter than one upload, no snapshot ended. The log was never pruned, and each attempt left its chunks.

**Cause.** Only a published snapshot told which content a chunk has, so every attempt started from nothing.

**Fix.** A chunk's name ends with its digest, and an upload reuses the chunks written since the latest snapshot. Pruning ends at the index of a published snapshot, so no delayed deletion can hit them.
Machines have different tables, so each continues its own attempt.

**Failed attempt.** The first version reused those chunks also in the whole snapshot that follows damage to the bucket. An independent tester (a model) noted that they may be damaged too,
and `TestFullSnapshotReusesNoChunkOfAnInterruptedUpload` showed a bucket without an intact snapshot. A whole snapshot now reuses nothing, and so must fit one term.

**Limit.** Each attempt reads its new files again, so a term must outlast that. A table that is compacted meanwhile is uploaded again.

**Cost.** Two lists for each snapshot, and 65 bytes in each chunk's name. Earlier builds take names from the snapshot, and read these.

**Pruning** was suspected of deleting what a restore needs. `TestPruningKeepsWhatARestoreNeeds` checks both kept snapshots and their log after every deletion, through failovers, lost replies
and requests that arrive minutes late. It found no bug, before or after this change, and fails if the older snapshot is not kept.

**Test.** `TestSnapshotEndsAlthoughEachTermIsShorterThanItsUpload`.
