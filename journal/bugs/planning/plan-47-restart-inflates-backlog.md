# PLAN-47: a restart inflated the reported backlog

**Found by** an independent tester (a model) of the announcer.

**Symptom.** After a clean restart with 4,000 keys, `backlog.records` was 150,654. All keys on 21 peers are 84,000 records.

**Cause.** A checkpoint does not tell whether a bucket with held keys also has released ones, so each such bucket counts one.

**Fix.** The report scales the released keys so that they and the held ones add up to the saved keys. The scheduler's estimate is unchanged.

**Cost.** None.

**Test.** `TestBacklogDoesNotGrowThroughARestart`.
