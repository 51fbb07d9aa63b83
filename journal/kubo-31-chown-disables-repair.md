# KUBO-31: after `chown -R`, a damaged keystore stopped Kubo from starting

**Found by** an independent tester (a model) of the adapter and the plugin.

**Symptom.** The start asked for `keysweep repair`. Containers often run such a `chown` before each start.

**Cause.** The stamp of the copy of the denials had its change time, so the copy counted as restored.

**Fix.** On Linux the stamp has the inode number, the birth time and the modification time. A restore changes the first two, or in place the third.

**Cost.** None. On other systems, and on a file system without birth times, the change time is still used.

**Test.** `TestStampOutlastsChmodButNotARestoreInPlace`.
