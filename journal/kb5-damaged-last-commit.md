# KB5: damage to the last commits read as a torn write

## Finding

It was a documented limit: after a crash, damage to the end of the log lost acknowledged commits without a report.

## Cause

Only `CHECKPOINT`, written up to 5 s after a commit, said how far the log must reach.

## Fix

After each commit's fsync and before its acknowledgement, the store writes the commit's number to `COMMIT`, without an fsync. That closes the gap for every end of the process: a kill, a panic or the OOM killer.

**Open for power loss and kernel crashes.** A record that was synced and then damaged can equal, byte for byte, one that was torn before its fsync returned. Only a write that is ordered after that fsync and durable before the acknowledgement tells them apart, which is a second fsync in series.

## Alternatives

Not built: a second fsync doubles the disk latency of every call, to report (not prevent) a loss that needs a power loss and damage to the same few kilobytes. Reporting every torn record as damage would stop the node after ordinary power losses.

## Cost

One 24-byte write to the page cache for each commit; not measured. Earlier builds ignore the file.

## Tests

`TestDamagedLastCommitIsReportedAfterKill`. `TestDamagedLastCommitIsReportedAfterPowerLoss` is an expected failure.
