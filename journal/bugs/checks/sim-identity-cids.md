# The simulator reported identity CIDs as lost

**Found by.** A review (by a model) of the checks.

**How it showed.** A scenario with `hashes: [sha2-256, identity]` failed P1, although the node answers that it skips such keys.

**Cause.** The history recorded every key of an acknowledged call as saved.

**Fix.** The load still sends identity multihashes, and leaves them out of the call's recorded keys. They are then keys that were never accepted, so a node that saves one fails P5.
They no longer count toward the utilization either.

**Test.** `TestSkippedIdentityKeysAreNotLost` and `TestSavedIdentityKeyIsAViolation`.
