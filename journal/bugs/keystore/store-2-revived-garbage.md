# STORE-2: the cleanup drained a live dataset

## Finding

An independent tester (a model) of the keystore found it. After one flipped bit the node deleted 856,262 of a dataset's 1,200,000 keys, nearly all outside the reported range. A flipped bit in the log did the same after a repair.

## Cause

A replacement has a garbage row until its last batch. The damaged block held that row's deletion, so the salvage revived the row, and the cleanup drained its generation.

## Fix

The catalog does not index a garbage row that is older than damage at its position, or whose generation has a dataset row. Such a generation keeps its keys until a sync or `repair --accept-loss` settles it (see STORE-3). The index holds each dataset row's sequence in place of a row count, which the deletion of a lost row could lower to zero.

## Alternatives

Rejected by reasoning: checking only for a dataset row of the same generation misses the usual case, in which one block held that row too. Stopping all cleanup during damage would also stop the removals that follow it.

## Cost

Speed: not measured. The leftovers of an interrupted replacement stay announced until the healing sync, if the damage covers their row.

## Tests

`TestRevivedGarbageRowIsNotDrained`, `TestCatalogDamageIsNeverWidenedOrHidden`.
