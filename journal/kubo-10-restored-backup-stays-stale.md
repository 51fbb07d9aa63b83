# KUBO-10: a restored backup with a denial stayed stale

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** After its first complete sync the plugin still announced nothing, and its stats advised `keysweep sync`, which it refuses.

**Cause.** A sync does not bring denials up to date, so the library waits for `resume` ([OWNER-8](owner-8-first-denial.md)). Ending the staleness
regardless would announce the keys that were denied after the backup. A backup without denials did just that, and so did a deleted directory.

**Fix.** The plugin keeps a second copy of the denials in `$IPFS_PATH/keysweep-denials`, and merges it into the keystore at each start. If that copy has
every denial of the backup, a complete sync ends the staleness. Otherwise the copy may be the older one, and `resume` is still needed. The stats name `ipfs routing reprovide`.

**Cost.** Each `deny` and `allow` rewrites the file, 34 bytes a denial, and the plugin holds the keys in memory a second time. A key that is allowed
during a rollback to a release without the copy is denied again after the next upgrade. A repository that is restored together with a backup of the same age lacks later denials unnoticed, like any copied disk.

**Test.** `TestSyncEndsStalenessOfBackupAndKeepsLaterDenials`, `TestBackupWithDenialsNeedsResumeWithoutACurrentCopy`, `TestDenialsAndAllowsOutlastTheDataDirectory`,
`TestPluginKeepsLaterDenialsOnRestoredBackup`. The earlier expected failure required the library to end the staleness without such evidence;
`TestBackupWithDenialNeedsResumeAfterCompleteSync` now asserts that it does not.
