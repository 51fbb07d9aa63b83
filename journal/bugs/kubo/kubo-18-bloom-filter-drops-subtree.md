# KUBO-18: under `+unique`, a sync could remove the keys of a pinned subtree

**Found by** a reader of the code (a model), as a lead. The test confirmed it with a raised false-positive rate.

**Symptom.** A listing omitted nodes and all blocks below them, without an error. At Kubo's default rate that is up to 1 node in 4.75 million for each filter in the chain.

**Cause.** The walk remembered nodes in Kubo's Bloom filter. There a false positive only skips one reprovide; here the sync removes the keys.
A second omission had the same origin: a file that was walked in MFS without its chunks, and pinned during the listing, counted as visited.

**Fix.** Every strategy uses an exact set of 128-bit digests, which also records whether the walk included chunks. `Provide.BloomFPRate` has no effect on a sync.

**Cost.** Under `+unique` and `+entities`, 20 to 40 bytes for each node that is not a raw block, instead of 4 (calculated from the map's layout). The other strategies need less than before.

**Test.** `TestUniqueStrategyListsEveryBlock`, `TestListingHasChunksOfMFSFileThatIsPinnedMeanwhile`.
