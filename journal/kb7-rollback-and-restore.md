# KB7: a rollback or restore loses later changes

**Found by** the developers (models), who listed it as a limit.

**Symptom.** A rollback lost datasets and denials, and a restore loses later calls.

**Cause.** Format 1 has neither, and a backup has only its own time.

**Fix.** The rollback saves the denials, and the next upgrade restores them before it resumes. It keeps the newer keystore.

**Open.** Datasets become plain keys until the next `dataset sync`. Without a bucket, the calls after a backup exist only on the lost disk.

**Cost.** None.

**Test.** `TestReleaseRunbooks/upgrade`. `TestRestoreKeepsCallsAfterTheBackup` is the expected failure.
