# OWNER-21: a restart undid an offline take-over

**Found by** an independent tester (a model) of the fixes.

**Symptom.** The only node of an identity became `superseded` by its predecessor's lower witness.

**Cause.** Only the process knew that its claim was unpublished, so the next one took the other [lineage](owner-13-successor-with-lower-version.md) for a successor's.

**Fix.** The file `ownership` records it.

**Cost.** One more write for each claim.

**Test.** `TestCurrentDiskReachesConclusiveRead/restart_after_an_unpublished_take-over`.
