# STORE-5: repair lost keys and reported nothing

## Finding

An independent tester (a model) of the keystore found it. An unreadable table had added three keys and removed three. After `repair` three were missing, three were back, and no damage was listed.

## Cause

Repair took an equal key count as proof that nothing was lost. The running salvage did the same with the counts of each bucket.

## Fix

Both report every gap and every skipped file. Repair reports the whole keyspace unless the `MANIFEST` names exactly the table files that exist, and the checkpoint and the log are intact.

## Alternatives

None was built.

## Cost

Speed: not measured. A rebuild after damage to the `MANIFEST`, or damage to a block without live keys, needs a sync although nothing may be lost.

## Tests

`TestRepairReportsLostTableWithEqualCounts`.
