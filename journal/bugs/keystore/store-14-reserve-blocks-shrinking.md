# STORE-14: the reserve refused calls that add no key

## Finding

An independent tester (a model) of the keystore found it. Below the reserve, a shrinking sync, a shrinking replacement and a provide of keys that a dataset held got 429.

## Cause

Each needs some space, for sort files or holder rows, and only removals could use the reserve.

## Fix

Calls without new keys, and a sync that has read fewer keys than are saved, use the reserve down to 7 MiB plus one shard's tables. That rest stays for removals, denials and their compaction.

## Alternatives

Not built: a sync without sort files. Unsorted input in bounded memory needs at least 14 bytes of disk for each listed key, so a list too long for the free space is still refused.

## Cost

Speed: not measured. Such calls can use up most of the reserve.

## Tests

`TestCallsWithoutNewKeysUseReserve`.
