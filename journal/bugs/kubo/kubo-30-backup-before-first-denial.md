# KUBO-30: a backup from before the first denial announced the denied key

**Found by** an independent tester (a model) of the adapter and the plugin.

**Symptom.** With a missing or restored copy of the denials, the first sync ended the staleness, although the guide says that `keysweep resume` is needed.

**Cause.** The library waits for `resume` only if the disk or a witness has shown denials, and the plugin has no witness.

**Fix.** The plugin tells the library that denials may be missing unless its copy is current.

**Cost.** A node that has never denied a key also needs `keysweep resume` if it starts on a backup without the current copy.

**Test.** `TestBackupWithoutDenialsNeedsResumeWithoutACurrentCopy`.
