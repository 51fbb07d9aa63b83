# PLAN-22: an address that was changed back after a kill was not sent

**Found by** an independent tester (a model).

**Symptom.** A node ran for 3 s with a wrong `--announce-addr`, was killed, and restarted with the earlier one. 20 s later, 8 or 9 of 14 holders lacked that address.

**Cause.** Records with a new address were sent before its digest was checkpointed, and a restart trusted each peer's saved digest.

**Fix.** Before the first chunk with changed addresses, the engine writes a checkpoint whose header has their digest. After a restart, a peer whose own digest
differs from that one is sent one record. So is a peer whose chunk with the changed addresses was not acknowledged.

**Cost.** One synced checkpoint for each change, which the first chunks wait for. If it fails, they are sent anyway. A change that is reverted across a restart
costs one record for every peer, also for those that never got it.

**Test.** `TestAddrsRevertedAfterACrashAreSent`. It moved from the planner to the engine, which owns the order of checkpoints and records,
and crashes at the first changed record.
