# PLAN-60: each restart let a node accept a further backlog

**Found by** an independent tester (a model) of the announcer.

**Symptom.** With `--max-bandwidth 2KB` and a backlog far over its limit, a node accepted another 3,000 keys after each restart.

**Cause.** A backlog refuses calls only while [the model's backlog](../../design/admission.md) is over its limit too, and that was only in memory.

**Fix.** The ledger's checkpoint has the model's backlog and its time. It drains during the downtime, so a backlog that an outage has left still refuses nothing.
Starting from the real backlog instead would need no new field, but would refuse calls after every long outage.
A daemon that had accepted 4,000 keys took 3,000 more after SIGTERM and again after SIGKILL. With the fix it took none.

**Cost.** About 80 bytes in a checkpoint. A crash forgets the calls since the last checkpoint, which is seconds old while records are sent. A link that was only measured must be measured again after a restart, and refuses nothing until then.

**Tests.** `TestBacklogLimitOutlastsARestart`, `TestLoadHasTheReleasedRecordsBeforeTheFirstPoll`.
