# KUBO-10: a restored backup with a denial stayed stale

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** After its first complete sync the plugin still announced nothing, and its stats advised `keysweep sync`, which it refuses.

**Cause.** A sync does not bring denials up to date, so the library waits for `resume` ([OWNER-8](../ownership/owner-8-first-denial.md)). Ending the staleness
regardless would announce the keys that were denied after the backup. A backup without denials did just that, and so did a deleted directory.

**Fix.** The plugin keeps a second copy of the denials in `$IPFS_PATH/keysweep-denials`, and merges it into the keystore at each start. If that copy has
every denial of the backup, a complete sync ends the staleness. Otherwise the copy may be the older one, and `resume` is still needed. The stats name `ipfs routing reprovide`.

**Failed attempt.** The first fix trusted any intact copy. An independent tester (a model) restored the repository from files together with a backup of the same age, and a sync
announced a key that was denied after both. A second file now records the copy's inode number and change time, which a restore does not preserve.
The first fix also deleted a copy that was not current, with its denials; now only the second file goes (`TestDenialsOutlastAStartOnAnOlderBackup`).

**Cost.** Each `deny` and `allow` rewrites the file, 34 bytes a denial, and the plugin holds the keys in memory a second time. A key that is allowed
during a rollback to a release without the copy was denied again after the next upgrade, until [KUBO-26](kubo-26-allow-under-older-plugin.md). A snapshot of the whole disk goes unnoticed, as for any node without a witness.

**Test.** `TestSyncEndsStalenessOfBackupAndKeepsLaterDenials`, `TestBackupWithDenialsNeedsResumeWithoutACurrentCopy`, `TestDenialsAndAllowsOutlastTheDataDirectory`,
`TestPluginKeepsLaterDenialsOnRestoredBackup`. The earlier expected failure required the library to end the staleness without such evidence;
`TestBackupWithDenialNeedsResumeAfterCompleteSync` now asserts that it does not.
