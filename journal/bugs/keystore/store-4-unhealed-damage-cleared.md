# STORE-4: a sync cleared damage that it had not healed

## Finding

An independent tester (a model) of the keystore found it. A block was damaged in a shard that the sync had already compared. The sync returned 200 with 201 listed keys missing and no damage listed.

## Cause

The sync noted the damage after its last shard's comparison, and cleared all of it.

## Fix

The plan notes each shard's last salvage before it compares that shard, and repeats a comparison that a salvage overlaps. Damage is cleared under the commit lock, and only if no shard has been salvaged since.

## Alternatives

Rejected by reasoning: noting the damage at the start means that a sync which finds damage itself can never heal it.

## Cost

Speed: not measured. A shard that is salvaged during its comparison is compared twice. Later damage needs another sync.

## Tests

`TestSyncKeepsDamageFoundAfterItsComparison`.

The tester's script restarts a node without peers, which is now [unverified](../ownership/kb1-calls-before-the-witness.md). A model that wrote no fix added `resume --take-over` after that start.
That copy passes, and fails at 8a274e8 (one run each).
