# PLAN-8: a partition healed late for peers that had never answered (open)

**Found by** an independent tester (a model) of the capacity.

**Symptom.** A grace after the partition, 6 of 64 nodes that had started during it had a third of their keys unfindable.

**Cause.** Such peers back off for up to a third of the interval, because most of them are undialable for good.

**Attempt, not merged.** If a reply names more than five of them and none was tried for a quarter of a grace, one is retried. Its answer recalls the others. A shorter backoff for all would cost over ten dials per undialable entry and interval (calculated).

**Why it is open.** The attempt kept the verdicts of 31 written scenarios, but was not run on the generated ones. Its script was not run.

**Cost of the attempt.** Some dials within the retry budget, and none where visits are scarce. Among many undialable entries the sample can miss the peers that have returned.

**Expected failure.** `TestPartitionOfPeersThatNeverAnsweredHealsWithinAGrace`.
