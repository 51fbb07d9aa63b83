# OWNER-29: a failed write of the witness's holders was not repeated

**Found by** a developer (a model), while reading the code for [OWNER-23](owner-23-start-after-mass-departure.md). It was shown in a unit test only.

**Symptom.** The heartbeat peers changed while the disk was full. A restart long after that waited for the former ones.

**Cause.** The file was written only when a lookup's holders differed from those in memory.

**Fix.** The next lookup also repeats a failed write.

**Cost.** None.

**Test.** `TestHoldersAreSavedAfterAFailedWrite`.
