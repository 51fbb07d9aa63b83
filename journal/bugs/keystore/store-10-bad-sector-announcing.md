# STORE-10: one bad sector stopped most announcing

## Finding

An independent tester (a model) of the keystore found it. With one unreadable sector and 60 peers, 72 to 90% of the readable keys were not findable.

## Cause

A read error failed the peer's whole visit, and each retry started at the same position.

## Fix

The scans for announcing find the unreadable positions by bisection, list them in the checkpoint and skip them. The cleanup reads them every 10 s, and resends their keys once that succeeds. Listings and syncs still fail. Once the skipped ranges reach the size of four shards, further errors are returned.

## Alternatives

Rejected by reasoning: reading the other tables at those positions could announce removed keys, because the unreadable block may hold their deletions.

## Cost

Speed: not measured. All flushed keys at the block's positions are skipped, up to one shard for a sparse table or an index block. The ledger counts them as announced meanwhile, while stats show the limit `disk`.

## Tests

`TestAnnouncingSkipsBadSectorAndResendsItsKeys`.
