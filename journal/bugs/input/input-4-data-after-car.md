# INPUT-4: data after a CAR v2 payload was ignored

**Found by.** An independent tester (a model) of the clients.

**How it showed.** `cat a.car b.car | keysweep sync` removed the keys of `b.car`, and a wrong gzip CRC passed.

**Cause.** Reading stopped at the end of the payload, or with `--roots-only` at the end of the header.

**Fix.** The input is consumed to its end: the index, and then only zeros. A zeroed index has no known end, so it may be as long as an index of all blocks and no longer.

**Cost.** `--roots-only` reads every block's header, and all of a compressed file; it read only the file's header before. Not measured.
A malformed index is an error, because a second file after a truncated index looks the same. With `--roots-only`, reading stops at a block over 8 MiB.

**Test.** `TestDamagedCARGivesItsKeysOrAnError`.
