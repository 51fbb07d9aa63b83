# Work whose assessment exceeded the cost of an event never started (fixed)

**Found by** one run of `virtual/censoring-peers` with [random yields](../../design/virtual-run-variation.md). It had taken 500 CPU seconds instead of 80 when it was stopped, and a profile had 96% in `startQueuedTasks`, assessing the floor.

**Cause.** Floor and discovery work is assessed again when it is first in the queue, unless that was done at the same instant. If the assessment used up `maxPollCost`, the event ended before the visit started.
The next event came a microsecond later, and assessed it again. The node then used a whole core and started no visit. Clustered peers and fragmented ledgers make one assessment that costly.

**Fix.** Work that is first after an assessment starts in the same event, whatever that has cost.

**Test.** `TestWorkStartsIfItsAssessmentExceedsTheCostOfAnEvent`.

**Remains.** `selectBelowFloor` counts one unit for each union, whatever the size of the sets. With 45 peers and many cut chunks, an event held the mutex for 110 ms.
