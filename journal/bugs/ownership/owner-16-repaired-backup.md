# OWNER-16: `repair` dropped the mark of a backup

**Found by** two independent testers (models).

**Symptom.** A backup with a damaged `CHECKPOINT` was not stale after `repair`, once its witness had expired.

**Cause.** Only that file held the mark.

**Fix.** The file `ownership` of a backup holds it too. Backups of 8a274e8 have only the one mark.

**Cost.** None.

**Test.** `TestRepairedBackupIsStale`.
