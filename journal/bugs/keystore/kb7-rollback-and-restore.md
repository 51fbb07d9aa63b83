# KB7: a rollback or restore loses later changes

**Found by** the developers (models), who listed it as a limit.

**Symptom.** A rollback lost datasets and denials, and a restore loses later calls.

**Cause.** Format 1 has neither, and a backup has only its own time.

**Fix.** The rollback saves the denials, and the next upgrade restores them before it resumes. It keeps the newer keystore.

**Open, with no fix possible.** Without a bucket, the calls after a backup exist only on the lost disk: peers hold no denial, removal or dataset, and stock peers cannot list keys.
The released program of format 1 has no datasets, so they become plain keys until the next `dataset sync`.
`reseed` chooses between two histories that each have calls which the other lacks. Nothing orders a provide in one against a remove in the other, so no merge is right. It keeps the dropped history, and refuses a disk that is only an earlier state.

**Cost.** None.

**Test.** `TestReleaseRunbooks/upgrade`. `TestRestoreKeepsCallsAfterTheBackup` is the expected failure.
