# KB3: a block that the index omitted was not read

**Found by.** The reader's author (a model), who recorded it as a limit.

**How it showed.** A CAR v2 index that agreed with the first and the last block was taken as the list of keys.

**Cause.** An index has no checksum, and only the blocks' headers show what lies between two of its offsets.

**Fix.** The keys always come from the blocks' headers. An index with as many entries as there are blocks must have their multihashes, which also detects a flipped bit in a CID.
Without an index or gzip, such a bit stays undetected, because the blocks are not hashed.

**Cost.** One read for each block: 102 reads for the 100 blocks of `TestCARFileIsReadBySeeking`, whose bound for a v2 file was 10. That bound is now the same as for a v1 file.

**Test.** `TestBlockThatTheIndexOmitsIsRead`.
