# KB6: a damaged block loses its keys

## Finding

It is a documented limit: a damaged table block loses about 200 keys or revives removed ones, and damage to the log loses the calls in it.

## Cause

Without a bucket, a key is stored once.

## Fix

**Open.** No fix is possible in this format. A key has 256 random bits, and outside its block the store keeps only a few bits of it in a filter, so nothing can compute it once the block is gone. The same holds for a call in the log before its flush. `--bucket` is the second copy that this needs. Its consequences are narrowed: the loss stays inside the reported range (STORE-2, STORE-3), and a denied key that damage revives is removed again (STORE-6).

## Alternatives

Not built: correcting a single flipped bit by trying each against the block's checksum. It does nothing for a lost sector. Parity blocks need a new format for the tables and the log, and were not tried.

## Cost

None.

## Tests

`TestDamagedBlockLosesNoKey` is an expected failure.
