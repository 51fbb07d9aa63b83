# STORE-15: an idle node missed a full disk

## Finding

An independent tester (a model) found it. After another program filled the disk, stats kept showing `keeping_up`, and SIGTERM gave exit code 1.

## Cause

Free space was measured only on commits and table changes. A failed last ledger checkpoint failed the shutdown.

## Fix

The store also measures every 15 s. A last checkpoint that finds no space is a warning, because the ledger can be recomputed.

## Alternatives

Rejected by reasoning: measuring in `Usage` would make stats wait for the disk.

## Cost

One `statfs` call every 15 s.

## Tests

`TestIdleStoreNoticesFullDisk`. The exit code was checked only with the tester's script.
