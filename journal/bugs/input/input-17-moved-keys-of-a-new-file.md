# INPUT-17: `dataset sync` dropped keys that had moved to a refused new file, and failed on a stale node

**Found by.** An independent tester (a model) of the fix of [INPUT-12](input-12-shrinking-over-capacity.md).

**How it showed.** 300 keys moved from a rewritten file to a new one, for which the node had no room. All 300 were removed.
And a restored node that had to remove before it could add got 503 at every run, so it could not catch up.

**Cause.** The estimate of whether a refusal is possible counted a new file as empty. The saved keys of a refused file were found with `/v1/findable` and held by an addition, and a stale node refuses both.

**Fix.** The estimate counts the new files. If it shows room, they are written first, because they drop no key, so that an unforeseen refusal is known in time.
Otherwise every changed file holds its saved keys, and the new ones are written last. The node itself selects a file's saved keys, with `saved_only`.
That saves no key, so a stale node accepts it. It first drains the leftovers of failed replacements: a later tester showed a refused file keeping
49,153 of its own for good, which took the node's room (`TestSavedOnlyWriteHoldsNoLeftoverOfAFailedReplacement`).

**Failed attempt.** Always writing the new files first saved their count. Another independent tester (a model) showed one taking the room that a replacement needs for a moment, so that no later run could end.

**Rejected on paper.** Skipping the hold on a stale node would lose the keys if the file never fits.

**Second fix.** Between two replaced files the refusal was still estimated from stats, which miss a disk that fills during those writes. The estimate was the fault:
now, whenever a replacement could drop a key of another unwritten file, all of them hold their saved keys first. Stats only decide whether the new files wait.
That reads each of two or more replaced files once more (`TestKeysThatMoveBetweenReplacedFilesStaySavedAfterAnUnforeseenRefusal`).

**Cost.** One parameter, which an older node refuses before anything is dropped. Beside a replaced file, each new one is read once more.

**Tests.** `TestKeysThatMoveToARefusedNewFileStaySaved`, `TestKeysThatMoveToANewFileStaySavedAfterAnUnforeseenRefusal`, `TestNewFileLeavesRoomForAReplacement`, `TestStaleNodeCatchesUpIfItMustRemoveFirst`.
