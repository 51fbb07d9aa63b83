# KB5: damage to the last commits read as a torn write

## Finding

It was a documented limit: after a crash, damage to the end of the log lost acknowledged commits without a report.

## Cause

Only `CHECKPOINT`, written up to 5 s after a commit, said how far the log must reach.

## Fix

After each commit's fsync and before its acknowledgement, the store writes the commit's number to `COMMIT` and syncs that file. A record that was synced and then damaged can equal, byte for byte, one that was torn, so only a second fsync in series tells them apart. With a bucket the file is not synced, because the node reads lost commits back.

If `COMMIT` cannot be written, or is damaged too, the checkpoint still bounds the log.

## Alternatives

The first fix did not sync the file, and so covered a kill but no power loss. Reporting every torn record as damage would stop the node after ordinary power losses.

## Cost

A second fsync for each group of calls. Three alternating runs of 1,000 serial calls of 10 keys on a busy virtual machine had medians of 4.0, 0.42 and 1.4 ms before, and 6.9, 0.46 and 0.52 ms after; the noise exceeds the difference. Expect up to twice the disk latency. Earlier builds ignore the file.

## Tests

`TestDamagedLastCommitIsReportedAfterKill`, `TestDamagedLastCommitIsReportedAfterPowerLoss`. `TestConcurrentPutsShareAnFsync` now counts the syncs of `COMMIT` separately, and requires one for each of the log.
