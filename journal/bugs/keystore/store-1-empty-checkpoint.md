# STORE-1: a clean stop left an empty CHECKPOINT

## Finding

An independent tester (a model) of the keystore found it. With no fault injected, 3 of 108 clean stops left a `CHECKPOINT` of 0 bytes, and the node refused to start. A tester of replication saw the same.

## Cause

`durable.Directory` wrote every file under the one temporary name `incomplete`. The checkpoint and `state.wal` are written to one directory under different locks, so one writer renamed the other's empty file.

## Fix

Each write reserves a temporary name that no other write of the process has. That covers every caller: the keystore's directories, the data directory's `ownership` file and the lookup peer.

A store that the bug has hit opens with its keys, datasets, denials and ledger, all of which are in other files. It is recognized by an empty `CHECKPOINT` and the absence of `COMMIT`, which fixed builds write. With `COMMIT` present, an empty checkpoint is damage. A replicated store is restored from its bucket.

## Alternatives

Rejected by reasoning: random names leave a file behind at each crash; a lock for each directory makes small writes wait for large copies.

## Cost

Speed: not measured. An emptied checkpoint may have listed unhealed damage, which cannot be recovered; the node logs a warning.

## Tests

`TestOverlappingWritesKeepTheirContent` forces the overlap. `TestEmptiedCheckpointOpensWhole`.
