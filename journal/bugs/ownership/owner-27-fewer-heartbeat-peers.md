# OWNER-27: an old disk missed the only peer with the latest witness

**Found by** an independent tester (a model) of the fixes.

**Symptom.** The owner ran with `--max-connections 12`. A snapshot of its disk started with the default cap, could not reach one peer for 2.5 s, and was not stale.

**Cause.** The owner published its heartbeats to one peer, and the reader assumed four, of which one answer suffices.

**Fix.** The witness records the number of heartbeat peers, and a reader uses the lowest that it has seen. A lower number is published to all holders at once.

**Cost.** 20 bytes in the witness. After a run with such a cap, a start waits for up to 5 minutes if that one peer has left.

**Test.** `TestOldDiskWaitsForThePeersWithTheLatestWitness`.
