# Where the connections and the planner's time go

## The problem

The [full-size load](full-size.md) needed 1,609 s against a target of 1,400, with 3.7 of 6 cores idle. About 125 of its 504 connections waited for the dial timeouts of retries.
A departure of 12.5% of the peers was detected after 445 s, the planner's mutex was held for up to 0.26 s, and `capacity_keys` was 1.35 to 1.97 times the truth.

A full-size run takes an hour and 12 cores. `full-size-model` has an eighth of the peers, connections and dials, and a 100th of each peer's keys and record rate, in virtual time.
It takes a minute, and its first run needed 1,564 s. A first version with a 200th of the rates needed 2,414 s: its slow peers took under 128 records a chunk, which is too few to count as evidence of a rate.

## What each change gains

One run of `full-size-model` each, with the changes above it. Every run passed.

| | Half and 99% findable, s | Every key findable after the departure, s |
|---|---|---|
| Before | 1,017; 1,564 | 660 |
| Retries go first on a 32nd of the connections, not a quarter | 956; 1,497 | 540 |
| The departure's probes go before minor repairs | 956; 1,497 | 420 |
| A bulk load is released only behind the discovery | 911; 1,464 | 420 |
| With the other changes of the scheduler since | 914; 1,473 | 480 to 510 |

The model keeps 4 of its 64 connections for retries, which is twice the share of the full size. Its departure is detected after 390 to 420 s, against about 510 before.

| A dial to a dead peer | |
|---|---|
| Does not count toward the cap | P4 includes dials in progress |
| Is cancelled once it is late | Not built. A twentieth of the live peers are that late, and the planner cannot tell a lost SYN from a slow handshake |
| **Starts beyond a small share only if nothing else can, and connections are free** | Late first visits and probes do not count toward that share, or they would starve the retries |

**The survey.** The wrong guess was a late alarm. The alarm came in time, but each departure that it found caused repairs of the 17th and 18th holders, which went before the remaining probes.
The same peers were dialled again after the next departure nearby. Peers that had answered in the last 7 minutes also waited for the probes' budget.

**The release.** In the first 5 minutes a dial carried a third of the keys that its peer lacked. The cursor waited for the discovery only if one region held over a quarter of the window,
which none does at this size. It ran ahead, and released regions minutes before their lookup. It now waits if all held keys exceed that, and the rate at 3 minutes rose from 3,200 to 5,700 records/s.

In the middle of the load, 51 of the 64 connections send, 7 dial for a transfer, 4 retry and 2 probe. While the discovery runs, it takes another 9.

## The capacity

| Cause | Evidence in the model | Fix |
|---|---|---|
| After the load, slow peers held the connections, and their rate counted as the limit | The rate fell from 19,900 to 1,078 records/s, and the release window with it | A sample in which they have a quarter of the streams lowers no rate |
| The rate of a load leaves out the slowest peers, whose records go last. They need half of the connection time | Up to 2.15 times the truth | Their time is added to the least time that a record has taken on a stream |
| A rate counts only after a second long chunk, which those peers got after the load | A fifth of their time was known for 30 minutes | One chunk counts, but as no slower than the slowest confirmed peer |

The highest ratio is now 1.04. In the first 21 minutes of a full-size load the node read 12.5 to 13.2 billion keys, where the connections allow 13.3 (calculated).
Adding the slow peers' time to that of the whole link was rejected by calculation: a link of 5 Gbit/s, which leaves connections free, would read 0.73.

Other limits, on 600 peers over 8 h, one run each:

| Limit | `capacity_keys` over the truth |
|---|---|
| A link, with few dials | 0.97 |
| A link, and a tenth of the peers very slow | 0.98 to 1.17 |
| 8 connections | 0.83 to 1.23 |
| 8 connections, and a tenth of the peers slow | 0.95 to 1.43; within 15% after the first 90 minutes |

Two low readings are left as they are, because the alternative admits too much:

- After the model's departure the ratio is 0.70. In a node's first hours one mass departure looks like three times the churn. A prior of 5% would read 1.55 where the churn is 15% (calculated).
- On 45 peers it is 0.60 to 0.84. The simulator's truth is a utilization of 0.8, and such a network [fails P2](admission.md) at 0.6.

`capacity-44h` saved 131,800 keys, or 3.39 billion per Gbit/s, with no failed check of P2. `keysweep plan` gives 3.58. 1.2e-4 of the checks had 16 holders, against an aim of 1e-4.

## False alarms

In `faulty-peers` on 1,000 peers, six of eight false alarms were in the first 90 minutes, when the coverage fell to 0.43 at a true 1. A peer that stores nothing fails a check before each transfer.
Every failure counted as a loss, with none of the passed checks beside it, and before most peers had had an audit. Such a peer now counts once, at an audit. The lowest coverage is 0.87, and four of those alarms remain.
Leaving these peers out entirely was not tried: with scarce dials, the unaudited ones would count as holders for longer than P6 allows.

## The mutex

On sockets with 20,000 peers and two saturated cores, the mutex was held for 50 to 75% of the time, although the planner used 0.14 cores. An execution trace of 15 s shows why:

| While the mutex was held | s |
|---|---|
| The holder ran, or the kernel had descheduled its thread | 4.0 |
| The Go scheduler had preempted it | 6.1 |
| It assisted the garbage collector | 0.02 |

The longest hold took 236 ms, of which 224 were such a wait. A goroutine that a mutex wakes inherits the time slice of its waker, so a convoy is preempted every 10 ms, and the holder goes to the global run queue.
The cores are busy with other work meanwhile, so this costs latency and little throughput. A goroutine that owns the planner would be preempted in the same way, and was not built.

The planner's own time was lowered instead:

| | Before | After |
|---|---|---|
| CPU under the mutex in `full-size-model`, s | 13.5 | 9.5 |
| `BenchmarkEventsOfARecovery`: CPU of all polls, s; the longest, ms | 88; 18.4 | 55; 7.7 and 12.2 |
| Marking 65,000 delivered keys among 60,000 peers, longest hold in ms | 368 | 9 |

The changes were measured together: sets skip a subtree eight bytes at a time, a peer's state is found by index, the searches among neighbours skip ledgers whose bounds do not overlap, and
a report reuses each peer's last assessment.

`selectBelowFloor` kept 16 sets of the positions that so many peers had got. A bound on its operations left their size unbounded. It now descends all peers' sets together, and stops where 16 are reached or out of reach.
For 45 random sets of 1 to 2 kB that takes 0.2 to 2.2 ms against 12 to 18. With the short ledgers of `small-network` it takes 1.2 s in all against 0.85.

## What stands in the way

- The load: a peer is dialled twice during the discovery, the first 4 minutes are bound by the dial rate while few keys are saved, and each slow peer holds a connection for its first chunk.
- A full-size node that resumed from an earlier build's load read 19 to 23 billion keys, because the evidence of a single chunk was not checkpointed. [It is now](capacity-beside-slow-peers.md#a-restart). The simulator's ratio says nothing in such a run, because it takes the rate of a dial-bound burst for the link.
- Adding 65,000 new keys to the lane is still one hold of 38 ms, on loaded cores.
- Where many simulated peers share a starved machine, transfers that time out after some progress are redialled after a second. That has kept such a machine overloaded, and has no fix.
