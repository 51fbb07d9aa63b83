# OWNER-7: a backup of 191be65 was not stale

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A node on such a backup announced 300 of 300 removed keys.

**Cause.** Format 1 has no backup mark, and that release published no witness.

**Fix.** Such a backup lacks `keystore/LOCK`, which every opened store has. Before a daemon, the library or `repair` opens a store of format 1 without that file, it records the cause `backup` in `ownership`. A backup on which 191be65 itself has run is not detected.

**Cost.** A copy of a format 1 directory that leaves out `LOCK` is stale too.

**Test.** `TestBackupOfFormatOneIsStale`.
