# KB5: damage to the last commits read as a torn write

## Finding

It was a documented limit: after a crash, damage to the end of the log lost acknowledged commits without a report.

## Cause

Only `CHECKPOINT`, written up to 5 s after a commit, said how far the log must reach.

## Fix

After each commit's fsync and before its acknowledgement, the store writes the commit's number to `COMMIT` and syncs that file. A record that was synced and then damaged can equal, byte for byte, one that was torn, so only a second fsync in series tells them apart. It does so with a bucket too.

If `COMMIT` cannot be written, or is damaged too, the checkpoint still bounds the log.

## Alternatives

The first fix did not sync the file, and so covered a kill but no power loss. The second did not sync it with a bucket: an independent tester (a model) restarted such an owner without `--bucket`, and 10 of 10 confirmed keys were missing without a report. Reporting every torn record as damage would stop the node after ordinary power losses.

## Cost

A second fsync for each group of calls. `BenchmarkPut` of internal/keystore, in four alternating runs against 8a274e8 on an idle AMD EPYC virtual machine with ext4: a serial call of one key took 0.31 to 0.39 ms instead of 0.18 to 0.21, one of 100 keys 0.56 to 0.59 ms instead of 0.39 to 0.45, and one of 100,000 keys 133 to 136 ms instead of 125 to 138. The cost with a bucket was not measured. Earlier builds ignore the file.

## Tests

`TestDamagedLastCommitIsReportedAfterKill`, `TestDamagedLastCommitIsReportedAfterPowerLoss`, `TestDamagedLastReplicatedCommitIsReportedAfterPowerLoss`. `TestConcurrentPutsShareAnFsync` now counts the syncs of `COMMIT` separately, and requires one for each of the log.
