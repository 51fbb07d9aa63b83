# STORE-8: a reused generation ID stopped all flushes

## Finding

An independent tester (a model) of the keystore found it. After removing a small dataset, restarting and creating it with one more key, every flush failed, and provides got 429 on a healthy disk.

## Cause

The last ID was restored from live rows only. With the ID reused, a deleted manifest row was a prefix of the new one. A table row ends with its sequence, so the two reached Pebble out of order.

## Fix

The last ID is the highest of the checkpoint, the log and the live rows, and is checkpointed before a flush can drop it from the log. Repair also takes it from every readable row. The table writer sorts rows whose keys are prefixes of each other, so a stuck store flushes again.

## Alternatives

Rejected by reasoning: IDs taken from commit numbers make every holder row longer. A length in the manifest row changes the format and does not free a stuck store.

## Cost

Speed: not measured. A flush writes the checkpoint first if a dataset was created since the last one.

## Tests

`TestGenerationIDIsNotReused`. `TestFormat2StoreOpensWholeAndFlushes` opens a stuck store that commit 8a274e8 wrote.

The tester's script restarts a node without peers, which is now [unverified](../ownership/kb1-calls-before-the-witness.md). A model that wrote no fix added `resume --take-over` after that start.
That copy passes, and fails at 8a274e8 (one run each).
