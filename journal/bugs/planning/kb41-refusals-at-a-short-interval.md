# KB41: provides were refused during faults at a short interval (fixed, by the likely cause)

**Found by** the [promise check](../../design/promise-check.md), as finding 62.

**Symptom.** 12 of 1,296 provides were refused, at a capacity of 350 keys, on a node that then kept 6,604.

**Cause and fix.** That run was not traced. [PLAN-3](plan-3-pause-collapses-capacity.md), a pause that counted as the slowness of peers, has the same symptom and trigger, and is fixed.

**Test.** `TestPromisesHoldThroughFaultsAtAShortInterval` asserts that no call is refused. On busy cores it passed once more, with 1,129 provides. CI does not run it.
