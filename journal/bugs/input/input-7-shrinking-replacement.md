# INPUT-7: no guard covered a CAR file that had shrunk

**Found by.** An independent tester (a model) of the clients.

**How it showed.** `dataset sync` removed 19,999 of 20,000 keys of a v1 file that was cut between two blocks.

**Cause.** The guard counted only datasets without a file.

**Fix.** A changed file is counted before anything shrinks. It fails if it drops over half of its dataset and over 1,000 keys, or any key while it lacks its root. The directory's guard adds up
replacements and removals. That guard alone was rejected, because one truncated file among many passes it. A first run with `--roots-only` shrinks on purpose, and is exempt.

**Cost.** A file that replaces a dataset is read once more. A file that really shrank that much needs `--allow-shrink`. The guards compare counts, so other keys in the same number pass.

**Test.** `TestShrinkGuardCountsReplacements`.
