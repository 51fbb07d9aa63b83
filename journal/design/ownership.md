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

## Failovers on separate machines

One run: two daemons on 2 cores each, MinIO on 3, and the client with 1,000 peers on 3. The bulk load ran on a build from shortly after 21864cd, and every restarted daemon on cfcc139.

**The checker had gaps.** `keysweep-sim failover` reads only the owner's API, so it cannot see a removed key that is announced, a saved key that never is, or a former owner
that answers from an old disk. The run used an extension that hosts the peers, checks the records of one key in 1,000, and reads from both nodes. That extension has no tests,
so nothing shows that its checks can fail, and it is not merged.

| Check | Count | Violations |
|---|---|---|
| Batches read back at the end, of 113 million acknowledged keys | 156,527 | 0 |
| Reads during the load | 41,397 | 0 |
| Sampled saved keys on 15 of their 20 closest peers (extension) | 111,594 | 0 |
| Sampled records, against the acknowledged removes (extension) | 2,661,462 | 0 |

| Fault, in order of first use | Seconds without an acknowledgement | Million records sent again |
|---|---|---|
| Power loss | 17.3, 16.8, 17.7, 17.6, 17.0 | 4.2, 6.8, 9.2, 9.0, 7.4 |
| Partition from the bucket, from all, or one way | 17.5, 17.3, 16.6, 17.5, 16.4 | 10.5, 8.1, 11.9, 9.0, 15.0 |
| Destroyed machine | 17.8 | 23.6 |
| MinIO down for 35 s | 38.9 | 1.3 |
| 10 kills and 10 pauses, 30 s apart | 1,199 in all, by refusals | 142 in all |

**Refusals, not fixed.** Within a second of its restart after the outage, the owner answered "109269400 saved and 100 new keys exceed the 27762819 that the speed of the peers
can sweep and repair". It refused 263,475 calls in 20 minutes. The peers had not changed, and had taken 1.15 million records/s early in the run; now they got about 250,000.
The estimate outlasted every failover, so the guess is that peer speeds measured on saturated cores are restored from the ledger. That was not traced, and the run was not
repeated with the admission of c5d9a63. The kills and pauses therefore tested reads and announcing, but no writes.

**Bulk load, not fixed.** 100 million keys averaged 40,481 keys/s. At 30 million the cores were saturated: the daemon had 1.3, and the tunnel and steal time most of the rest.
With the peers cut off it saved 140,000 keys/s over 5 s. Gaps of over 1 s between acknowledgements added up to 964 s of 2,470; their cause is unknown.

**Latency on one machine**, at cfcc139, with the steal share in brackets:

| Run | 1 | 2 | 3 |
|---|---|---|---|
| p99 on loopback, ms | 81.5 (0.32) | 37.7 (0.01) | 47.2 (0.02) |
| p99 at 30 ms, ms | 120.8 (0.12) | 115.1 (0.00) | 131.5 (0.09) |
| Bulk, keys/s | 170,638 (0.01) | 135,323 (0.05) | 165,636 (0.00) |
| Bulk without a bucket, keys/s | 195,444 (0.00) | | |

Five earlier loopback runs had 33 to 65 ms in four and 456 ms in one. That tail did not recur (the slowest call took 182 ms), and is unexplained.
