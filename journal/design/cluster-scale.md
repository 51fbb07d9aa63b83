# A cluster on many machines

## The question

How do capacity and ingest grow from 4 to 14 members, and where does the time go when a member is lost at 400,000 keys/s? No cluster has run on more than one machine, and 14 members
with their peers need 120 cores. On 4 shared cores a rehearsal at 5,000 keys/s only measured its own lack of CPU: calls waited 79 s for a failover.

The targets are three times the rates of 4 members, 400,000 keys/s with a p99 under 1 s for calls of 100 keys, writes within 20 s of a loss, and at most 1.25 times the mean keys on one member.

Small calls have since been combined, and reach 400,000 keys/s on one machine. Do they on 14, how long does a loss at that rate delay them, and how much memory does a member with 200 million keys need? [The later runs](#the-runs-with-combined-calls) answer that.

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

## The runs with combined calls

Each is one run on the same kind of machines, with MinIO's data in memory. P1 to P6 held in all five, with every key listed, except that no key became due in the last.
`5f0450ca` adds [the changes](cluster-ingest.md#after-the-second-run-on-14-machines) that the first three led to. It ran on other machines, with 10 for the peers instead of 14.

| Build | Members | The member is lost at | Load: keys/s; million records/s | p99 at 10,000 keys/s, s | Longest call at the loss, s | Of 400,000 keys/s; p99, s |
|---|---|---|---|---|---|---|
| `7e60089` | 4 | 10,000 keys/s | 244,000; 4.4 | 1.6 | 18.6 | 143,000; 39 |
| `7e60089` | 14 | 10,000 keys/s | 647,000; 12.6 | 2.1 | 17.9 | 359,000; 6.4 |
| `7e60089` | 14 | 400,000 keys/s | 713,000; 13.9 | 1.3 | 51.8 | 177,000; 41 |
| `5f0450ca` | 14 | 10,000 keys/s | 724,000; 14.0 | 1.2 | 18.6 | 306,000; 14 |
| `5f0450ca` | 14 | 400,000 keys/s | 1,680,000; 8.8, with 30 million keys | 1.5 | 25.1 | 249,000; 24 |

With one build, 14 members saved 2.7 and 2.9 times the keys of 4, sent 2.8 and 3.2 times the records, and had 99% findable 2.8 and 3.1 times sooner. The target of 3 lies within that spread.

| Seconds of the load of 100 million keys | Limit for 99% | Half findable | 90% | 99% | Until 90%: computing; idle; on disk; stolen, % |
|---|---|---|---|---|---|
| 4 members | 273 | 252 | 425 | 481 | 51; 35; 1; 13 |
| 14 members | 78 | 91; 83 | 148; 137 | 173; 156 | 51; 38; 1; 9 in both |
| 14 members at `5f0450ca` | 78 | 84 | 139 | 155 | 50; 34; 1; 15 |

The limit is 15 records a key on the links. In the last row, from 20 to 140 s, the eight members with five shards sent 926 to 951 Mbit/s, and the six with four sent 714 to 783. **The members with a fifth shard are last.**

### A loss at peak ingest

| 14 members, 400,000 keys/s offered | `7e60089` | `5f0450ca` |
|---|---|---|
| Keys saved a second before the loss | 340,000 | 325,000 |
| From about 25 to 45 s after it | 130,000 | 430,000 |
| Longest call, s | 51.8 | 25.1 |

No call ends for the lease of 15 s, because nearly each has a key in a lost shard. At `7e60089` each failed call then asked all members for their stats, which took 16% of their CPU time and kept the rate down.
With one search for each client, the 13 members take more than is offered. The longest call is then the lease plus the queue that existed before the loss and grew during it. Both runs ended before that queue had drained.

### A full link slows the ingest

The rate of a load is not the keystore's. The 14 members saved 1.8 million keys/s in the first 20 s, and 300,000 to 400,000 once their links were full. The 4 members stayed between 82 and 86 million keys for 150 s.
Two members fell from 430,000 keys/s to 14,000 for 8 minutes, and refused nothing. Their links then queued up to 28 MB, the RTT to MinIO was 150 ms, and most connections to it carried 7 to 10 Mbit/s. Without the cap they saved 210,000 keys/s at once.
[Ingest in a cluster](cluster-ingest.md#after-the-second-run-on-14-machines) has a reproduction.

### A member with 195 million keys

Two members with 8 shards loaded 392 million keys in 40 minutes at `7e60089`, so each owned half and followed half on 16 GB of disk. The cap on their links was lifted after 16 minutes.

| Keys of the provider, million | 50 | 100 | 200 | 370 | Peak |
|---|---|---|---|---|---|
| RSS of each member, MiB | 821; 803 | 875; 837 | 912; 942 | 947; 1,051 | 1,066; 1,337 |

The live heap was 481 MB, of which the indexes of tables and filters took 23 MB. The collector took 24% of the CPU time, under the single daemon's budget of that build.
**The run has no verdict on its keys:** MinIO's volume of 26 GiB filled up at 389 million keys, and again during the listing. Both members gave up their leases, and resumed by themselves the first time.
P2 failed for one sampled key, which had 14 holders for 4 minutes from 6 minutes after its call. This scenario makes a key due after 5 minutes instead of 2 h.

## What stands in the way

- **Three times the rate.** The busiest of 14 members has 5 of 64 shards, and one of 4 has 4 of 16, so the ceiling is 3.2.
- **400,000 keys/s, and a p99 under 1 s.** A call waits for the slowest member. In each burst on 14 machines the slowest had 25 to 62% steal time, and the idlest was 36 to 55% idle. Placement does not move shards off a slow machine, and no run had dedicated cores.
- **Ingest on a full link.** Commits compete with hundreds of transfers as equal TCP flows.
