# KUBO-31: after `chown -R`, a damaged keystore stopped Kubo from starting

**Found by** an independent tester (a model) of the adapter and the plugin.

**Symptom.** The start asked for `keysweep repair`. Containers often run such a `chown` before each start.

**Cause.** The stamp of the copy of the denials had its change time, so the copy counted as restored.

**Fix.** On Linux the stamp has the inode number, the birth time and the modification time. A restore changes the first two, or in place the third.

**Failed attempt.** A backup by hard link keeps all three, and an independent tester (a model) restored one and had a denied key announced. The plugin now changes
the modification time of the file before it replaces it, which such a backup shares (`TestCopyThatIsRestoredFromHardLinksIsNotCurrent`).

**Cost.** That changes a time in such a backup. On other systems, and on a file system without birth times, the change time is still used.

**Test.** `TestStampOutlastsChmodButNotARestoreInPlace`.
