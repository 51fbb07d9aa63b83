# PEER-9: a lookup peer did not start on a full disk

**Found by.** An independent tester (a model) of the lookup peer and of retrieval.

**Symptom.** A peer that served its records on a full disk exited with "no space left on device" at its next start.

**Cause.** Only the recovery of a running store fell back to a read-only database.

**Fix.** The start does too, and the recovery then retries every 5 s.

**Cost.** None.

**Test.** `TestStoreOpensOnFullDisk` in batchserver, which failed without the fix.
