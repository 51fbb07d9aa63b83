# KB6: a damaged block loses its keys

## Finding

It is a documented limit: a damaged table block loses about 200 keys or revives removed ones, and damage to the log loses the calls in it.

## Cause

Without a bucket, a key is stored once.

## Fix

**Open.** A block whose bytes are gone cannot be rebuilt from a store without a second copy; `--bucket` is that copy. Its consequences are narrowed: the loss stays inside the reported range (STORE-2, STORE-3), and a denied key that damage revives is removed again (STORE-6).

## Alternatives

Not built: correcting a single flipped bit by trying each against the block's checksum. It does nothing for a lost sector. Parity blocks need a new table format.

## Cost

None.

## Tests

`TestDamagedBlockLosesNoKey` is an expected failure.
