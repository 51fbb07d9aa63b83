# Ingest in a cluster

## The problem

With 64 shards on 14 members, a call of 100 keys has 51 parts for 13 other members, and a dataset of 20 keys has 34. The cost is per part and per request, and not per key.
Three members hid that. On 14 machines a bulk load ran at 647,000 keys/s, but 4,000 calls of 100 keys a second collapsed the cluster to 1,046 keys/s: each request took a connection,
16% of the CPU went to their handshakes, and one member ran out of descriptors.

## What each change gained

The first two rows are three members with 16 shards, on six cores that other jobs shared. Each figure is one run.

| Change | Before | After |
|---|---|---|
| Concurrent calls share requests, and the catalog finds a stage by its name. In the profile, gob's type exchange and HTTP had about 25%, and the scans of all stages 14% | 9.3 ms of CPU a dataset | 4.3 ms |
| A bound on the parts in progress, and a wait that grows with the square of the requests. 64 shards, 15 times the capacity offered | 418 keys/s | 17,000 keys/s |
| `dataset sync` keeps 750 files in progress, within the same memory, and a small upload returns its permit once it is read | At most 16 or 64 files a second (computed from the latency) | 775 a second, on an idle machine |

**Sharing requests.** One multiplexed connection for each pair of members would add no delay, but needs its own detection of a dead peer, flow control and shutdown, and must tell an unsent call from an unanswered one.
HTTP already has those. A shard commits every 200 ms, so a wait of about 20 ms under load costs little, and up to eight requests go at once without any. The multiplexed version was not built.

**The bound** is on parts and not on calls, because each part holds a goroutine with a deep stack at its owner until the commit. A call waits in order and is refused before it has sent anything. A bound inside the retries would have made refusals partial.

## Where the time goes

Fourteen members of 2 cores, MinIO and the clients on one idle machine of 32, before the bound. Medians of three runs; the CPU includes followers, announcing to one peer, and the checker's removes and reads.

| Load | 4 members | 14 members | CPU at 14 |
|---|---|---|---|
| Calls of 20,000 keys | 412,000 keys/s | 691,000 | 12 µs a key |
| Calls of 100 keys, 10,000 keys/s offered a member | 39,200, p99 0.4 s | 128,600, p99 1.3 s | 114 µs a key |
| Datasets of 20 keys | 770 a second | 1,980 | 12 ms a dataset |

The runs with 14 members shared the machine's 32 cores with MinIO and the clients, so they understate the growth. Four members with 64 shards, or 1,000 dataset calls at a time, are not at their limit either.

At "Refuse a dial to a test's member that has stopped", which has the bound, 14 members gave 2.17 million keys/s, 135,200 keys/s with a p99 of 0.6 s, and 1,880 datasets a second.
The keystore also changed in between, so the tripled bulk rate is not attributed.

A member's profile under small calls, on the shared cores: the parts at their owners 31%, of which admission 6%; commits with their requests to the bucket 13%; following 5%; the API and routing 5%; requests between members about 12%; announcing 4%.
Across those, allocation has 17% and the growth of new stacks 11%.

## Small calls, after the run on 14 machines

Those machines saved 98,500 of 400,000 keys/s, and a call took 0.7 s even at 10,000. The suspect was the one MinIO. Counting showed two limits, of which the CPU came first.

| At 4,000 calls a second, 64 shards | A call | A second | Limit |
|---|---|---|---|
| Parts; batches to other members | 51; 13 | 204,000; 52,000 | At 220 µs a part, 45 cores. The keys alone need 2.8, at the bulk load's 7 µs |
| Commits, each with two fsyncs at the owner and one at the follower | 0.08 | 320, at any steady rate of calls | MinIO on one shared disk took 248 staged writes of 50 KiB a second, at 4.9 ms of CPU each; 500 plain ones; 651 of 300 bytes |
| Requests to the bucket | 0.4 | 960 writes; 640 reads | |
| Latency | | | The commit interval plus three round trips: 0.3 s |

Fourteen members of 2 cores on one machine, offered 400,000 keys/s. The rate counts up to the last response, so about 380,000 is all of it. A row without a range is one run.

| Build | MinIO | Keys/s | p50; p99, s | CPU a key, µs | Writes; reads a second |
|---|---|---|---|---|---|
| Before | Memory | 258,000 | 2.7; 4.3 | 90 | 755; 526 |
| Before | Disk | 170,000 to 213,000 in three runs, and 53,000 in one whose host was overloaded | 3.3 to 4.0; 5.3 to 6.1 | 101 to 127 | 631 to 716; 472 to 537 |
| Combined parts, and a follower that reads one entry at a time | Memory | 385,000 | 0.39; 0.82 | 48 | 866; 411 |
| The same | Disk | 377,000 | 1.11; 2.19 | 46 | 684; 343 |
| The same with a fixed interval of 400 ms | Disk | 373,000 | 0.62; 1.08 | 48 | 469; 271 |
| **Combined parts, full-duplex requests and the back-off**; three runs | Disk | 377,000 to 379,000 | 0.52 to 0.57; 0.72 to 1.08 | 36 to 37 | 501 to 562; 296 to 308 |

Combining halved the CPU, and the follower's change took the reads from 2.2 to 1.4 a commit. The full-duplex requests took a further quarter of the CPU, to which the fewer commits did not add, as the fixed interval shows.
With all changes, datasets rose from 1,718 to 2,405 a second (medians of three; 323 to 1,951 before, 1,585 to 2,465 after). The back-off took the disk's queue out of the latency.
A single daemon on 2 cores took 416,000 to 478,000 keys/s in calls of 100 before, and 372,000 to 487,000 after, with equal medians.

| Option | Verdict |
|---|---|
| Merge calls at the member that gets them | Not built. A call would share the retries, the deadline and the wait for a lost shard with others, or each would have to be taken out again |
| **Combine parts at the owner** | The router is unchanged. A share has its own counts and receipt, the earliest deadline applies, and after a refusal each part runs alone |
| A combiner that waits for its previous write | Rejected on paper: that write ends long before the next commit starts, and the parts in between would miss it |
| One connection for each pair of members | Still not built. **A request that takes calls for one second** also compiles gob's types once, and keeps HTTP's handling of dead peers and of a stop |
| A body and a small pointer in place of a staged write | 283 against 248 a second, calculated from the plain writes |
| One log for all shards of a member | Not built. It would take 70 commits a second and not 320, but a claim would have to fence a member, and pruning, splits and restores would span shards |
| A fixed interval of 400 ms | It halves the requests, and doubles the latency at a fast bucket too |
| **An interval of three times the commit's duration, up to 400 ms** | Chosen, for commits of several small calls only. The first version took the parts of 20,000-key calls for small, and cost them a fifth (1.94 to 1.59 million keys/s). The corrected one has not been timed with those |

## What stands in the way

- **The p99 is at its target, not below it.** A call waits for the slowest of 51 commits, on a MinIO that shares its disk and the 32 cores with the members. One log for each member is the next step, and also the only one that lowers the price much:
  320 commits a second are 830 million a month.
- A key of a small call costs five times one of a bulk call. The profile is flat: the API and routing 15%, commits 15%, combined writes 10%, gob and JSON 7%.
- A dataset costs 9 ms, for 34 parts that each have a job and a lock of their name, and are not combined.

## After the second run on 14 machines

Those machines took 340,000 to 359,000 keys/s in calls of 100. At 10,000 keys/s the p99 was 1.2 s with little steal time, and 2.1 s when several members lost over half of their CPU time. [The runs](cluster-scale.md) have the figures after these changes.

| Finding | Evidence | Change |
|---|---|---|
| The rate stayed at 130,000 keys/s after the loss of a member | Stats took 16% of all CPU time. Each failed call searched for a member by itself, four times a second, and a search asks every member for the stats of all. Each call of over 1 s also sent pings | "Share a client's searches and pings among its calls". In one further run with both changes, the members' keys grew by about 400,000 a second from 21 s after the loss on, and the longest call fell from 52 to 25 s |
| Collections took 11% of the CPU time, against 5% without the calls | The members were at a single daemon's memory limit, where garbage may be a quarter of the live heap. Assists were 6%, and fell on the new goroutines of the calls | "Give a cluster's member a memory budget of 2 GiB". Collections then took 7%. The rate did not rise: it was 306,000 keys/s, in a run in which two members lost 42% of their CPU time |
| Seven members followed no shard, and seven followed 8 to 11 | The members with four shards take every follower, so that no member owns six after a loss. Following cost no visible CPU time | Kept: even followers would cost a sixth of the capacity (calculated), which admission reserves for that loss. `plan` now counts the disk |

**One machine did not reproduce the first finding.** With 8 members on 4 loaded cores, 10,000 keys/s and one member killed, the longest call took 18.9, 21.4 and 21.7 s before the change, and 19.2, 21.2 and 18.8 s after it, in alternate runs.
With 4 members and 30,000 keys/s it took 30.9 s before, and 18.0, 19.5 and 30.7 s after. That load exceeds the API's connections, and a call whose connection is closed waits out its doubled deadline, which would explain the 30 s; that was not traced.

**A higher threshold for the back-off lost.** With MinIO 30 ms away a commit takes 104 ms, so the back-off applies although nothing queues. It was tried only for commits of over 150 ms, with 2 members at 10,000 keys/s, two alternate runs each:

| | Back-off | p50, ms | p99, ms | Writes a second |
|---|---|---|---|---|
| 16 shards, MinIO in memory | As it is | 334; 343 | 454; 464 | 168; 170 |
| | From 150 ms | 249; 255 | 365; 365 | 224; 242 |
| 64 shards, MinIO on a disk | As it is | 447; 467 | 526; 636 | 451; 582 |
| | From 150 ms | 374; 442 | 595; 615 | 851; 866 |

**Steal time is enough to explain the p99.** Two members with 8 shards and 7,500 peers had a p99 of 0.59 s at 40,000 keys/s. With a third of each core taken by a busy loop and 60,000 keys/s it was 1.8 s, and the median write to the bucket took 170 ms.
A ledger checkpoint delayed under a tenth of the commits, by up to one write. A call waits for the slowest member, and placement does not know the members' speeds.

**A full link stops the ingest.** Commits and forwarded calls are a few TCP flows among hundreds of transfers. Two members, MinIO and the peers shared one token bucket of 600 Mbit/s with a queue of 12 MB, which is harsher than separate links. Each row is one run, and the first shared its cores with another job.

| `--max-bandwidth` of each | A commit of 0.5 MB | Keys/s from the fourth 10 s on | Leases |
|---|---|---|---|
| None | 0.2 s at first, then 3 to 9 s | Under 10,000 on average | Expired repeatedly |
| 224 Mbit/s | 0.3 s at first, then 1.0 to 1.2 s | 70,000 | None expired |

The fix is a limiter that gives way while the writes to the bucket are slow. That is a new control loop beside the measurement of the link, and was not built.

## Memory

The stores of a member share one write buffer of 56 MiB, so nine of them flush about 2,000 keys at a time. That was expected to matter, and barely does with tiered tables.
These are two runs each of `BenchmarkPartitionModel -model-keys 200e6` with the flush size divided, for the last third of the load:

| Buffer for nine stores | CPU a key | Device bytes a key |
|---|---|---|
| **56 MiB** | 2.6; 2.8 µs | 200; 216 |
| 168 MiB | 2.2; 2.3 µs | 254; 253 |

Beyond the shared budgets, memory grows with the indexes of the tables and fingerprints, for owned and followed keys alike, and by 10 bytes for each dataset of each shard that it holds.

The first measurement used two members with all 64 shards each, and no reachable peer. Each of six runs was stopped after two minutes, before the intended 200 million keys.

| Build | Seconds for 50 million keys | Peak RSS then, MiB | Later |
|---|---|---|---|
| Before the bound on each store's write buffer | 33 to 39 | 3,100 to 3,371 | 3,912 to 4,363 at 100 million; 4,882 at 150, in one run |
| With it, and the changes above | 53 to 61 | 2,169 to 2,300 | Under 100 million at the end |

Nearly all of it is heap. The file cache held the descriptors at 5,500 of 20,000. Eight shards took 818 MiB at 8 million keys, on loaded cores.

At 9 million keys, such a member's live heap was 651 MB: 141 of write buffers, 76 of recent deletions, 68 of prefix totals, and at least 84 of calls in progress. Three bounds are for each store and not for the process:
131,072 recent deletions, the totals of all 65,536 prefixes, and the 64 MiB that a follower reads before it applies them. No profile was taken at 2 GiB; the last is the likeliest cause, with 32 followers that fall behind.

**At 389 million keys,** half of them owned and half followed, a member with 8 shards on a machine of its own had a live heap of 481 MB, and an RSS of 930 to 990 MiB that was flat from 100 million keys on. Its peaks, 1,066 and 1,337 MiB in the two members, followed a full bucket.
Only 23 MB of that heap were indexes, which grow with the keys. With 900 million owned and as many followed they would be 106 MB, and the live heap about 560 MB (extrapolated). The followers' reads were not among the largest items, so their bound was left alone.

That run preceded two changes that spend memory: a write buffer of 224 MiB for a member, and its budget of 1.5 GiB for the runtime. A busy member's RSS now rises to that budget whatever its keys:

| 50 million keys, both members on 4 loaded cores | Seconds | Peak RSS, MiB, after each quarter |
|---|---|---|
| 8 shards | 113 | 1,541; 1,568; 1,580; 1,617 |
| 64 shards | 214 | 1,523; 1,547; 1,703; 1,723 |

The budget holds while the live heap is under about 1.2 GiB, and the filters add at most 128 MiB. Nine shards should therefore stay near 1.75 GiB at the target's size (extrapolated); no member of this build has had over 50 million keys.
With 64 shards the RSS was still rising, and 18 calls failed, whose errors the test does not record. Sixty-four stores divide the buffer, so their flushes are an eighth of the size.
