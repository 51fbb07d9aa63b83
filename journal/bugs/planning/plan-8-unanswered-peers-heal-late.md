# PLAN-8: a partition healed late for peers that had never answered

**Found by** an independent tester (a model) of the capacity.

**Symptom.** A grace after the partition, 6 of 64 nodes that had started during it had a third of their keys unfindable.

**Cause.** Such peers back off for up to a third of the interval, because most of them are undialable for good.

**Fix.** If a reply names more than five of them and none was tried for half a grace, one is retried. Its answer recalls the others. A shorter backoff for all would cost over ten dials per undialable entry and interval (calculated).

**Cost.** At most two dials a grace for each such neighbourhood, within the retry budget, and none where visits are scarce.

**Limit.** Among many undialable entries the sample can miss the peers that have returned.

**Test.** `TestPartitionOfPeersThatNeverAnsweredHealsWithinAGrace`.
