# Ownership of an identity

A restored backup announced removed keys within seconds, and a lost machine lost every key since its last backup.

**The witness counts publications, not commits.** Comparing commits misses an old disk that takes provides before its first read. Syncing a counter before
each publication makes "ahead" independent of clocks and of which peers answer. A copy of a running disk looks like a crash, so a node stays quiet for four
heartbeats after one. The 10 s heartbeat is what lets a sync tell a dead owner from a restore drill.

**The bucket's log is the lease.** A lease object needs `If-Match`, which MinIO accepts on an absent object. Pruning breaks fencing; re-reading a floor
after each write would double the latency, so claims are never pruned, and only a claim is checked after its write. These alternatives were reasoned about, not built.
A standby appends log segments and reopens the store, so it needs no code for each operation.

**Tests.** The model passed 200 seeds. Of four removed safeguards, 30 seeds found two (kept claims, heartbeats for calls without changes); the check
after a claim and the position inside a split checkpoint have directed tests. Its first version corrupted snapshot chunks by mistake and hardly made progress,
yet passed, so it now requires acknowledged calls.

**A false alarm.** In 4 of 4 `store serve` runs with a bucket, 1 to 4 of 20,000 sampled keys were not findable at the end, against none in 3 runs without. The wrong guess was
the snapshot's replay. While the daemon waited for its lease, the benchmark polled it with new random keys, and sampled those that it refused. Without them, 5 of 5 runs have none.
