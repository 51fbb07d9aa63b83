# INPUT-3: an unfinished, preallocated CAR file passed as complete

**Found by.** An independent tester (a model) of the clients.

**How it showed.** `dataset sync` removed 19,899 of 20,000 keys of a v2 file whose data ended in zeros.

**Cause.** Any zeros at the start of a section were padding.

**Fix.** Zeros inside a v2 payload need a complete index with no entry among them. Refusing them outright was the first idea, but go-car wraps a padded Filecoin piece that way.
A v1 file had the same bug: if zeros follow the last block, or its CID ends in one, and the block ends in a zero, its hash is checked.
An independent tester (a model) of the fix showed that this check also called a zeroed range in the middle a truncation, which `--allow-truncated` accepts. It applies only if nothing follows.

**Cost.** One block is hashed at most. A v2 file with a padded payload and no index needs `--allow-truncated`, or for `dataset sync` an index. Zeros that start exactly between two blocks of a v1 file are [KB2](kb2-input-cut-between-records.md).

**Test.** `TestDamagedCARGivesItsKeysOrAnError`, `TestIndexShowsThatZerosReplaceBlocks`.
