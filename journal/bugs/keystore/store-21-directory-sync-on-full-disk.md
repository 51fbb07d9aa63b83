# STORE-21: on a completely full disk, `dataset sync` removed nothing

**Found by** the developer (a model) of [INPUT-17](../input/input-17-moved-keys-of-a-new-file.md), as a limit of that fix.

**Symptom.** With no byte free, and a changed file beside a deleted one, the command exited with 4 before its removals.

**Cause.** A refused file must hold its saved keys before other datasets are removed, and only removals could use the spare segments.

**Fix.** An addition with `saved_only` may use the space that is reserved for removals: one segment of 3.5 MiB, and only while three of the four spares are unused.
The second bound outlasts restarts, so two spares always remain for take-downs.

**Rejected on paper.** Removing without the holds would lose the keys that have moved. Unbounded holds would fill the log that take-downs need ([STORE-16](store-16-provides-use-spares.md)).

**Limit.** By the size of the rows, that is about 120,000 keys that a refused file shares with other datasets. Beyond them the command still stops before its removals, because nothing else can record which keys must stay.

**Cost.** Such writes can take half of the spare segments.

**Tests.** `TestDirectorySyncRemovesWithNoByteFree`, `TestHoldsBeforeRemovalLeaveHalfOfTheSparesToDenials`, `TestHoldsBeforeRemovalTakeOneSegmentOfTheFreeSpace`.
