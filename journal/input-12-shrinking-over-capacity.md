# INPUT-12: `dataset sync` could not shrink a node over its capacity

**Found by.** An independent tester (a model) of the clients.

**How it showed.** With four files deleted and one added, every run exited with 4 and removed nothing.

**Cause.** The first refused write ended the command before the removals.

**Fix.** A write that lacks capacity or disk space is repeated after the removals. That alone would lose the keys that the refused file shares with a deleted one, if it is refused again,
so its saved keys are first added to its dataset.

**Cost.** Only after a refusal: two more reads of the file, and a bisection with `/v1/findable`. The dataset of a file that stays refused holds a part of it, without a version.

**Test.** `TestDirectorySyncShrinksNodeOverCapacity`.
