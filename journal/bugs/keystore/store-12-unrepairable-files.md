# STORE-12: repair could not fix some files

## Finding

An independent tester (a model) of the keystore found it. With a bad sector in `state.wal`, `FORMAT`, the denials, an old `MANIFEST` or `ownership`, or with the version in `FORMAT` flipped from 2 to 3, the node did not work, and `repair` failed or exited with 0.

## Cause

Those read errors were not classed as damage. Repair read only blocks with keys, and ignored a failed load of the catalog and a database that opened read-only.

## Fix

Repair verifies every block, loads the catalog, and tests the tables, the log and the checkpoint for writes. An unreadable ledger or `ownership` file counts as a damaged one, and one readable copy of the denials suffices. A version that is one bit from the checkpoint's is damage; later formats must repeat their version in the checkpoint.

## Alternatives

Rejected by reasoning: a test commit would make a replicated disk differ from its bucket.

## Cost

Speed: not measured. Repair reads the tables twice, and fails on a disk that refuses writes.

## Tests

`TestRepairFixesBadSectorInAnyFile`, `TestRepairTellsFlippedFormatFromNewerOne`, `TestRepairFailsIfStoreCannotWrite`.
