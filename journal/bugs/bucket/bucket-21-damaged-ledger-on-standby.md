# BUCKET-21: a standby with a damaged ledger skipped checkpoints

**Found by** the storage faults of `TestModel`, in 2 of 8 runs: "an acknowledged checkpoint was lost".

**Cause.** A keystore drops the damaged part of `state.wal` when it opens. A standby reopens its keystore to apply commits and to take over, and then saved a later
position, so it never read the lost checkpoints again. The first guess, damage on the disk that reseeds, was wrong.

**Fix.** After each reopening the node compares the saved position with the one that it wrote, and follows the log again from the earlier one.

**Cost.** One lookup in memory for each reopening.

**Test.** `TestStandbyReadsDamagedLedgerAgain` in `internal/replica`, which fails without the comparison.
