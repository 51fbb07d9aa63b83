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

## What stands in the way

The limit for a key is the single node's 2 µs, twice for the follower. A key of a small call costs about 25 times that, because a part of two keys passes through the whole path of a call: contexts, the gate, admission, a lookup and a goroutine.
At 7 to 11 ms a call, 4,000 calls a second need 30 to 45 of 56 cores (extrapolated). Getting near the limit needs the keystore to take the parts of many calls as one request, with a count and a receipt for each.

On 14 machines of 4 cores with 60,000 peers, the bound held: offered 400,000 keys/s in calls of 100, they saved 98,500, refused the rest, and stayed under 860 MiB. They used only 22 of 52 cores, so latency limited them, and not the CPU.
A call took 0.7 s even at 10,000 keys/s, against 0.3 s with MinIO in memory. The likely cause is the one MinIO server, which got up to 960 requests a second; it was not measured.
A higher bound would hide that, but would bring the collapse back on members whose CPU is the limit. A bound that follows the queueing delay was not tried.

## Memory

The stores of a member share one write buffer of 56 MiB, so nine of them flush about 2,000 keys at a time. That was expected to matter, and barely does with tiered tables.
These are two runs each of `BenchmarkPartitionModel -model-keys 200e6` with the flush size divided, for the last third of the load:

| Buffer for nine stores | CPU a key | Device bytes a key |
|---|---|---|
| **56 MiB** | 2.6; 2.8 µs | 200; 216 |
| 168 MiB | 2.2; 2.3 µs | 254; 253 |

No member has run with 900 million keys. Beyond the shared budgets, memory grows with the indexes of the tables and fingerprints, for owned and followed keys alike, and by 10 bytes for each dataset of each shard that it holds.
