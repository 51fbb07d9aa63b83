# Provide latency during a sweep

## Problem

The target is a p99 of 25 ms at 40,000 keys/s in calls of 100, during a sweep, on 2 cores. `keysweep-sim store serve` had
measured 23 ms at 9 million keys, 243 ms at 90 million and 7.4 s at 900 million. Turns for background work were not enough at 900 million keys.
The sections from "The cause of the seconds" on describe what was. [docs/storage.md](../../docs/storage.md) has the final runs.

All figures are measured. Up to and including "Attempts", the machine was an 8-core AMD EPYC virtual machine, with mostly 1 to 6% of steal time where that was
recorded. The store grew from 90 to 120 million keys over the runs and stayed in the page cache. There were 5,000 peers. A run
is 35 s on a newly started daemon, and runs of one configuration differ by up to a factor of 3.

## The benchmark measured repairs, not a sweep

- A slot skips records sent in the last hour, and the prepared ledger was minutes old. No slot renewed a saved key.
- The peers lack the saved keys, so they failed audits. Because some had passed one while the ledger was prepared, the planner
  rightly treated the failing peers as unreliable, and sent their ranges to further peers. These repairs grow with the store.

A run with no slot due delivered 100 million records, while its new keys account for 29 million. Its p99 was 5.1 s. With peers
that all hide their records it delivered 18 million, at a p99 of 47 ms. The three earlier runs used the same harness and the same
audit rule, so their tail probably had this cause. They were not repeated.

The harness now hides all records, backdates the ledger and rewinds the sweep cursor. Its first version rewound the stored
cursor, which can be a sixteenth of a lap ahead, so six runs below contained no slot. Their record counts showed that.

## Profile and execution trace

Both cover 29 s of a run with the repairs, at 1.7 cores. Tracing adds overhead, and the corrected workload was not profiled.

| Share of CPU | |
|---|---|
| 22% | scans for transfers, of which 20 points are uncached pages |
| 15% | HTTP server, of which 9 points are the duplicate check |
| 13% | encrypting and writing frames |
| 7% | commits |
| 7% | Noise handshakes |
| 5% | compactions |
| 4% | flushes, of which 3 points are filters |

| Goroutine | State | Total, s | Longest, ms |
|---|---|---|---|
| HTTP handlers, 32 callers | runnable | 628 | 248 |
| | waiting for the committer | 128 | 167 |
| | waiting inside a Pebble seek | 54 | 156 |
| | running, or reading files | 8.6 | 7 |
| Committer | runnable | 8.5 | 138 |
| | write and fsync | 5.9 | 13 |
| | running | 2.5 | 14 |
| | waiting for the commit lock | 0.4 | 91 |

Three quarters of a handler's time is spent in Go's run queues. Two suspects were wrong at this size. Flushes and compactions
take 9% of the CPU and never ran for more than 7 ms at once. The committer never went 100 ms without taking a request, so a
full write buffer did not cause the tail. The queues hold many short goroutines, mostly transfers, muxer writers and handshakes.
Without any slot or repair, ingest and its delivery use 1.5 to 1.6 of the 2 cores on this machine.

## Attempts

One run each, with a slot of about 15 million records:

| Change | p50, ms | p99, ms | CPU, s |
|---|---|---|---|
| None, and no slot | 2.9 | 47 | 52 |
| None | 4.2 | 122 | 57 |
| `GOMAXPROCS=8`, still one compaction at a time | 3.0 | 464, from the first 3 s | 57 |
| `runtime.Gosched` before each `ReadKeys` | 7.4 | 105 | 60 |
| `GOMAXPROCS=8` and `Gosched` | 43 | 301 | 67 |
| A semaphore of 1 around `ReadKeys` | 20 | 213 | 58 |
| `GOMAXPROCS=8` and the semaphore | 3.2 | 58 | 58 |

That series was stopped before its verdict. The last row was then run alternately with the unchanged daemon. These latencies
omit the first 4 s, and every sampled key reached its 20 closest peers.

| | Unchanged | `GOMAXPROCS=8` and the semaphore |
|---|---|---|
| p99 without a slot, ms | 70, 97, 200 | 100, 76, 111 |
| Longest call, ms | 328, 250, 493 | 152, 125, 167 |
| p99 with `GOGC=300`, one run, ms | 569, with 18 million renewed records | 514, with 29 million |
| Peak RSS with `GOGC=300`, MiB (otherwise 406 to 486) | 849 | 879 |
| Million records/s, on a 32-core machine | 10.1, 12.8, 13.0 | 6.3, 6.9, 7.2 |

The last row is `keysweep-sim bench --announcers keysweep --kind lightweight --peers 500 --keys 4000000 --preload --cores 2`.
The change halves the longest call, but its p99 is within the noise and it costs 46% of the peak delivery rate. It was rejected.

The final harness makes the current slot and the 1/128 of the keyspace before it due at the start, which is more than a steady
sweep sends at once. One run of 60 s at 118 million keys had a p50 of 17 ms and a p99 of 1,453 ms. It delivered 68 million
records with 1.6 cores, and all 19,688 sampled keys reached their 20 closest peers.

## Turns after each network poll

Go polls the network only when a processor has nothing to run, or every 10 ms. The first plan was to pace transfers with timers
and feedback, so that a processor is often idle. It was not built: it wastes CPU, and an idle runtime's timers have a resolution
of 1 ms. Instead a dispatcher writes a byte to a pipe and waits until the poller reports it. It therefore wakes when the run queues
have emptied and requests have been noticed, and then releases a few waiting transfers. Maintenance has a second dispatcher,
because behind 128 transfers a compaction would get 1/128 of the turns.

p99 in ms of 45 s loads at 90 million keys, with one turn a poll. The variants ran side by side on a 32-core machine. The second
column is how long the machine's CPUs waited for the host, beside about 1,100 s of use. Every sampled key reached its 20 closest peers.

| Run | Withheld, s | No turns | Turns | Turns and `GOMAXPROCS=4` |
|---|---|---|---|---|
| 1 | 232 | 1,484 | 193 | 493 |
| 2 | 70 | 147 | 38 | 55 |
| 3 | 4 | 74 | 14 | 33 |
| 4 | 2 | 106 | 15 | 30 |
| 5 | 3 | 202 | 17 | 45 |
| 6 | 1 | 80 | 12 | 25 |

The design was expected to cost no throughput. That was wrong: with few turns, processors sleep between polls. Million records/s
in the delivery benchmark above, with turns forced on, alternately on 8-core machines:

| Turns a poll | With turns | Without, on the same machine |
|---|---|---|
| Not forced, and no small call | 9.5, 8.5, 9.1 | 9.5, 8.1, 9.0 |
| 1 | 5.3, 5.6, 5.6 | the same |
| 1 a core | 6.9, 7.9, 6.9 | 11.7, 11.3, 9.5 |
| 2 a core (chosen) | 9.8, 9.0, 8.1 | the same |
| 4 a core | 10.3, 10.2, 9.3 | the same |

The latency side of that choice could not be measured. Ten runs on busy hosts, with 6 to 10% of the keyspace due, had a p99 of 21 to
2,427 ms in no order by turns; one without turns had 9,241 ms. Two were chosen because a call's wait should grow with the turns.
Those runs also show the price on a saturated CPU: most delivered 1 to 2 million records/s, and the one without turns 2.7 million.

## Turns starved the filter rebuild

The first runs at 900 million keys, on a busy 8-core machine, had a call that took 30 s. A flush rebuilt a full filter itself. That is
about 5 s of CPU time for 7 million keys, half of it cache misses in the filter, and with turns it took 31 s. The write buffer has room
for 14 s. Three changes followed, which were not timed apart:

- A filter may exceed its capacity by a sixteenth, and is rebuilt in steps between flushes.
- The rebuild sets bits in batches of 2,048 keys, so that cache misses overlap.
- Maintenance stops yielding when flushes fall behind.

The longest flush fell from 31 s to 2.5 s in each of the next two runs, and the longest time inside `Provide` from 30 s to 0.4 s.
One of them took 5.1 s to restart while the machine was overloaded. No other run exceeded 2.3 s.

Two more changes have no measured gain of their own. Pooling the request's read buffer and sizing a transfer's key list address
a fifth of the allocated bytes in a profile. Prefetching the filters came from reasoning about a reboot.

## Why turns alone missed the target

At commit a0472f9 the p99 was 14, 23 and 31 ms at 9, 90 and 930 million keys over 12.5 minutes with 0.2% steal, and 9,005 ms at
900 million with 20%. Over 20 minutes with 5 to 8% steal it was 48, 90 and 5,889 ms. Without turns,
120 s on the same quiet machine had a p50 of 648 ms and a p99 of 2,874 ms, but with the default rewind, which the 31 ms run lacked.
There was no run on a quiet host with both turns and that rewind, so the 9 s run could not be split between the rewind and the host.

In the 31 ms run, 4,022 of 300,000 calls exceeded 25 ms, where 3,000 are allowed. 1,606 did so inside `Provide`, and there were 1,094
table lookups over 25 ms against 6 such fsyncs. So the disk's 55 MB/s of writes are not the cause, as had been suspected. The
lookups are the filters' false positives. The traces suggest why they are slow: each uncached block is a disk read, after which the
goroutine waits in the global run queue again.

A 20 s profile at 975 million keys on an 8-core machine, at 1.63 cores, in a run whose p99 was 284 ms:

| Share of CPU | |
|---|---|
| 22% | HTTP server, of which 9 points are filter reads and 4 are table lookups |
| 13% | scans for transfers, of which 11 points are uncached pages |
| 11% | encrypting and writing frames |
| 11% | commits |
| 9% | compactions |
| 7% | flushes and filter rebuilds |
| 5% | Noise handshakes |

In 8 s of its trace, handlers were runnable for 35 s after their request had arrived and for 26 s after hand-offs with the
committer, and waited 18 s for the committer. Three things there take no turns: dials, the planner's update of new keys (up to 12 ms),
and garbage collection (a mark phase of 100 ms every 2 s).

A floor of one turn a core in 8 ms was tried once on that machine. The p99 was 215 ms and the sweep fell behind.
With a dial rate of 60 as well it was 111 ms. Both 80 s runs had many more slow fsyncs than the profiled one, and no control run.

## Changes to the harness

The load, the rewind and the timeouts are unchanged. The oracle now also judges, at the SIGKILL, the saved keys that the cursor has
passed and the age of the oldest new key that is not findable. Only the daemon that prepares the ledger has a raised dial rate.
One final run used `--rewind-share 0`, which is a sweep at exactly the pace of the interval; the default adds 10 minutes of arrears.

## The cause of the seconds

All runs from here on are on an 8-core machine with 900 million to 1 billion keys, unless stated otherwise. The harness gained
`--timeline` and the steal share; its load, rewind and timeouts are unchanged.

With turns alone, the default rewind and only 0.7% steal, 200 s had a p99 of 211 ms. The daemon was saturated throughout, at 1.77
cores and 1.3 million records/s, and 12% of the calls exceeded 25 ms. So saturation alone misses the target, and any slot saturates
the CPU for a minute or more.

The floor was a feedback loop: a poll that took n ms released 2n turns, which made the next poll slow too. Once the floor, the
dials and the calls together need more CPU than there is, calls have no priority left, and 32 callers fall behind their schedule.
That steal stretches this to seconds is an inference; it was not reproduced under control.

## Pauses

A class now earns credit with each turn, and spends it on pauses while polls are slow or a call is late. A pause is a real sleep,
because Go polls before it steals work: a processor that always finds a dispatcher never takes a call from the other one's queue.

Variants were switched every 3 to 6 s inside one saturated daemon, so compare rows only within a series. The first series ran
from 100 s after the start, and the others in the first 220 s, when short laps keep the dials near their cap.

| Series | Variant | p99, ms | Calls over 25 ms | Million records/s |
|---|---|---|---|---|
| 3 rounds | Turns alone | 182 | 22% | 1.71 |
| | Pause while a call is 3 ms old | 35 | 2.7% | 1.57 |
| | The same, except during an fsync | 38 | 3.6% | 1.41 |
| | That at 6 ms, with four turns a core | 93 | 4.9% | 2.18 |
| 6 rounds | Pause for late calls, except during an fsync | 32 | 2.0% | 1.18 |
| | Dials take turns too, as in the rows below | 30 | 1.7% | 1.22 |
| | Pause during an fsync too | 36 | 2.0% | 0.88 |
| | Poll again after a poll of 0.5 ms | 28 | 1.7% | 0.80 |
| | That with one turn a core | 24 | 0.9% | 0.92 |
| | That with two, and a pause during an fsync | 16 | 0.1% | 1.16 |
| | Poll again after 0.3 ms, and ignore late calls | 23 | 0.7% | 0.96 |
| | Sleep 1 ms after a poll of 2 ms | 20 | 0.5% | 1.02 |
| 12 rounds | Sleep for late calls and polls of 2 ms, dials take turns (chosen) | 19 | 0.4% | 1.65 |
| | Dials take none | 23 | 0.8% | 1.65 |
| | Dials take none, late calls ignored | 23 | 0.8% | 1.43 |
| | The three above with polls of 1 ms | 16, 23, 19 | 0.3%, 0.9%, 0.4% | 1.18, 1.54, 1.18 |

Pausing during an fsync was rejected despite its best row: on a slow disk every call is late, and delivery would stay at the floor
with an idle CPU. After these series, turns were limited to dials that wait for the dial rate, so that a raised rate still holds.

## Less work

These changes were not timed end to end one by one. Each figure is from a profile, a trace or a microbenchmark.

| Commit | Change | Effect |
|---|---|---|
| 17e3962 | Filters of 16 bits a key, not 10 | Table lookups fell from 4.0% to 0.4% of the CPU. A key takes 1 byte more of disk and page cache. |
| 17e3962 | A delta of hashes, so that three flushes in four do not rewrite the filter | Costs 2% of the CPU, and 52 MB of live heap in one sample |
| fd8fa29, fbc59a7 | Changed buckets come from a bitmap, and the planner takes them in parts | They had held a processor for 8 to 11 ms, twice a second |
| 38161de | A scan up to a sequence does not refresh cached pages | Refreshes had been 19% of the allocated bytes |
| f3fad54 | Small commits overwrite zeros | Median fsync in a write loop: 0.93, 0.79, 0.95 ms before, and 0.53, 0.56, 0.52 ms after |

With the padding, `written_bytes` exceeds the device's own counter by about 15 MB/s, probably because Linux charges a whole folio
for each overwrite. The guess that false positives were the main cause was wrong: the first row of the series above already has the larger filters.
`runtime.Gosched` in the committer after each group changed nothing (38 against 37 ms at 60 million keys), so commits stayed there.

## Three stalls that short runs hid

The first run of 20 minutes with all of the above (5c00f53, 941 million keys, 6.7% steal) had a p99 of **46 ms** and a p99.9 of 209 ms,
with 703 MiB, a restart of 2.9 s and every sampled key on its 20 closest peers. A third of its slow calls were in the first 30 s, and
some others coincided with compilers on the daemon's cores. A log of slow file operations and the disk's counters showed:

| Commit | Cause | Evidence |
|---|---|---|
| c81fd3a | The prefetch of the filters had never worked. Pebble's `Prefetch` returns errno 0 as a non-nil error, which ended the loop after 128 KiB. | With 15% of the filters uncached, 61,000 disk reads and 6,372 slow calls in the first 16 s. Afterwards 232 slow calls in the first 20 s; the cache was not dropped for that run. |
| 9dfd290 | Compactions asked for sequential readahead, and this disk's is 8 MiB, doubled | Reads of 15 MB coincided with fsyncs of 21 to 31 ms, six times in 25 s. None appeared afterwards. |
| 5a08456 | A page of new keys in the last level examines over 100,000 rows in one turn | Inferred from the code, and from stalls of up to 450 ms with a busy daemon and idle peers. Not traced. |

The next run, on the same store, had a p99 of 22 ms, and one on a new store of 900 million keys (906cd8f) had 20.5 ms.
In the former's first 12 minutes 2,025 calls exceeded 25 ms, and only 584 did so inside the
HTTP handler. The others waited before it, or in the harness. At 9 million keys, 81% of the slow calls were in two minutes with 38 and 45% steal.

## Cost elsewhere

Before (c73b301) and after (5c00f53), alternately on a 32-core machine. The three commits of the last section came later. Every
sampled key of the two delivery benchmarks reached its 20 closest peers.

| | Before | After |
|---|---|---|
| Thousand keys/s into 90 million, 4,000 a call | 401, 404, 395 | 419, 444, 441 |
| The same, 100 a call | 149, 171, 159 | 139, 177, 168 |
| Thousand saved keys/s again | 33, 36, 33 | 38, 44, 38 |
| `Sync` of 5 million keys, s | 8.0, 7.0, 7.7 | 8.5, 6.9, 7.4 |
| CPU for 1 million keys to 500 servers, s | 11.2, 10.3, 10.0 | 10.9, 10.0, 10.2 |
| Million records/s on 2 cores | 7.9, 9.3, 8.9 | 8.3, 9.5, 7.1 |

## Not tried

- Fewer garbage collections. In one trace about half of the slow calls overlapped a mark phase, and merging runs is 28% of the allocation.
- Smaller tables from a bulk load. Those of `store build` have 236 MB, and deleting one took up to 186 ms and delayed fsyncs.
- Longer first laps of a bulk load. Their 180 dials/s take about a fifth of the CPU.
- Charging a turn by its CPU time. An uncached page costs several times what a cached one does.
