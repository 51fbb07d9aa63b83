# A cluster on many machines

## The question

How do capacity and ingest grow from 4 to 14 members, and where does the time go when a member is lost at 400,000 keys/s? No cluster has run on more than one machine, and 14 members
with their peers need 120 cores. On 4 shared cores a rehearsal at 5,000 keys/s only measured its own lack of CPU: calls waited 79 s for a failover.

The targets are three times the rates of 4 members, 400,000 keys/s with a p99 under 1 s for calls of 100 keys, writes within 20 s of a loss, and at most 1.25 times the mean keys on one member.

Small calls have since been combined, and reach 400,000 keys/s on one machine. Do they on 14, how long does a loss at that rate delay them, and how much memory does a member with 200 million keys need?

## The simulator's cluster

The demo's cluster was a stand-in for one node, which started its own members and killed one by a timer. It could not use roles, events or profiles. A node now has a list of daemons, so
a member gets each of those from the code that a single node uses.

| Fault | Built | Rejected |
|---|---|---|
| Members are cut off from each other | The program takes its dialer as an argument, and the simulator's discards the bytes | Firewall rules, which need privileges. A proxy cannot tell which member calls, and a member listens where it is advertised |
| The bucket is slow or down for some members | A proxy in each node role | One in front of the bucket, which would carry all traffic and could not tell the members apart |

## The runs

Each is one run on AMD EPYC virtual machines of 4 cores with links of 985 Mbit/s, whose hosts stole 1 to 57% of the CPU time. MinIO had 8 cores. Only the last two listed their keys.

| Build | Members; shards | Load: keys/s; records/s | Accepted of 400,000 keys/s | End |
|---|---|---|---|---|
| "Upload and apply separate copies of a split's commits" | 14; 64 | 647,000; 12.9 million, with 200 million keys | 1,046 | A member ran out of descriptors and exited |
| "Build a scanned batch in one buffer, and copy it once" | 14; 64 | 546,000; 9.1 million | 34,000, and 10,000 after the loss of a member | Interrupted |
| "Refuse a dial to a test's member that has stopped" | 4; 64 | About 80,000 | | Interrupted |
| The same | 14; 64 | 713,000; 12.6 million | 98,500, on 13 members | P1 to P6 held |
| The same | 4; 16 | 237,000; 4.3 million | 64,000, on 3 members | P1 to P6 held |

The windows of the last two had no bounds. With those of the committed scenario both miss the rate and the latency of small calls, and the one of 4 members also the 20 s of a failover.

For 3.5 times the members, the load took 3.0 times the keys and sent 2.9 times the records a second, and 99% were findable 2.8 times sooner. The target is 3. Small calls grew only 1.5 times, probably
because four times the shards divide each call into 51 writes instead of 16. The 4 members had less steal time than the mean of the 14.

## Where the time goes

| 14 members | Measured | Limit |
|---|---|---|
| Half, 90% and 99% of 100 million keys findable, s | 93; 144; 172 | 39; 70; 77 for 15 records a key, and 108 for all 21 |
| Half and 90% of the peers have their keys, s | 103; 155 | |

From 40 to 130 s the members sent 16.5 million records/s: 8 links were over 95% full, and machines were 8 to 54% idle and at most 3% on disk. The rest is the start, in which the peers are discovered, and the tail.
The member with the most steal time, 44%, sent 572 Mbit/s. Placement balances keys and not speeds.

| CPU, % | Planner | Commits | Dials | Encode, encrypt and write | API | Queries | GC | Cores in all |
|---|---|---|---|---|---|---|---|---|
| Load | 11 | 17 | 11 | 15 | 5 | 9 | 7 | 17 |
| 10,000 keys/s | 27 | 7 | 16 | 6 | 7 | 10 | 7 | 17 |
| The same, with a member lost | 25 | 8 | 14 | 5 | 11 | 9 | 7 | 18 |
| 400,000 keys/s offered | 15 | 16 | 9 | 4 | 16 | 6 | 9 | 22 |

**The loss of a member costs the lease.** The longest call took 18.2 s at a lease of 15 s, and none failed. With 4 members it took 21.2 s, which is over the 20 s of C2 and is not traced. The loss at the full burst was run only with the second build, whose queue hid it.

**Small calls are bound by CPU.** A call of 100 keys is about 51 writes to shards, and waits for the slowest member, which was 7% idle with 45% steal time while the others were 13 to 40% idle.
Even at 10,000 keys/s the members used 17 cores, over half of them for visits: each dials at nearly its cap of 200 a second.

## What the runs found

| Finding | Evidence | Since |
|---|---|---|
| Each call took its own connection to each member | 2,300 connections a member and 16% of the CPU in TLS handshakes, until one reached its 20,000 descriptors | Calls share requests, and their number is bounded |
| Placement followed the noise of early key counts | 116 handovers and 163 restores in two minutes, without a fault | "Keep placement and stats steady under load" |
| Stats lacked members whose links were full, and summed the longest hold of the mutex | About half of the answers | The same |
| A small shard keeps as many files open as a large one | 700 to 1,050 at 700,000 keys. With 32 shards a member, all four reached their limit within 61 s, and made about 100 handovers in 10 minutes | Open |

## What stands in the way

- **Three times the rate.** The busiest of 14 members has 5 of 64 shards, and one of 4 has 4 of 16, so the ceiling is 3.2. The times to 99%, 489 and 172 s, fit that ceiling with a fixed start of 28 s for discovery (calculated).
- **The failover of 21.2 s was not reproduced.** On one machine, 4 members at 10,000 keys/s had owners after 15.7 to 16.3 s, and their longest call took 17.3 to 17.9 s, with and without [combined calls](cluster-ingest.md).
  The calls that pile up in 17 s would take 2.7 s at the 64,000 keys/s of those 4 machines, and 1.7 s at the 98,500 of the 14, which fits both figures. That remains a guess until they run again.
- **Small calls** have [since been combined](cluster-ingest.md#small-calls-after-the-run-on-14-machines).
