# INPUT-12: `dataset sync` could not shrink a node over its capacity

**Found by.** An independent tester (a model) of the clients.

**How it showed.** With four files deleted and one added, every run exited with 4 and removed nothing.

**Cause.** The first refused write ended the command before the removals.

**Fix.** A write that lacks capacity or disk space is repeated after the removals. That alone would lose the keys that the refused file shares with a deleted one, if it is refused again,
so its saved keys are first added to its dataset.
An independent tester (a model) of the fix lost keys that had moved between two replaced files. If stats show a full disk, or too little capacity for the replaced files, every changed file holds its saved keys first.
That missed new files and stale nodes: see [INPUT-17](input-17-moved-keys-of-a-new-file.md).

**Cost.** Only near a refusal: two more reads of the file. The dataset of a file that stays refused holds a part of it, without a version.

**Test.** `TestDirectorySyncShrinksNodeOverCapacity`.
