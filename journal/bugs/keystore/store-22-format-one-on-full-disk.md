# STORE-22: a data directory of 191be65 refused `remove` and `deny` on a full disk

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With no byte free, both commands got 429.

**Cause.** The first write migrates the store, which must create `CHECKPOINT` and replace `FORMAT`. That failed even if the spare segments existed.

**Fix.** A store of format 1 gets a spare of each file together with its spare segments, and the migration [exchanges](../bucket/bucket-26-full-owner-cannot-detach.md) them.

**Open** if the disk was already full when this build first opened the directory, because 191be65 reserved nothing. The calls change nothing, and succeed once space is freed. These ways were reasoned about and not built:

- A record of format 1 in the zeros after the last commit needs no migration. But a large commit leaves no zeros, and 191be65 would announce the rows of a denial as keys.
- Deleting files that can be recomputed frees blocks that a daemon may not get back, as the failed attempt of BUCKET-26 showed. A small store has no filter to delete or to overwrite.

**Cost.** 20 KiB in a migrated directory.

**Tests.** `TestFormat1StoreMigratesAfterItsDiskHasFilled`. `TestFormat1StoreThatIsFirstOpenedOnFullDiskAcceptsRemovals` is an expected failure.
