# Provide latency during a sweep

## Problem

The target is a p99 of 25 ms at 40,000 keys/s in calls of 100, during a sweep, on 2 cores. `keysweep-sim store serve` had
measured 23 ms at 9 million keys, 243 ms at 90 million and 7.4 s at 900 million. **The target is still missed at 900 million keys.**
With turns for background work it is met at 9 and 90 million over 12.5 minutes on a quiet host.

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

## Why the target is still missed

[docs/storage.md](../docs/storage.md) has the final runs, at commit a0472f9. The best p99 at full size is 31 ms. Without turns,
120 s on the same quiet machine had a p50 of 648 ms and a p99 of 2,874 ms, but with the default rewind, which the 31 ms run lacked.
There is no run on a quiet host with both turns and that rewind, so the 9 s run cannot be split between the rewind and the host.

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

A floor of one turn a core in 8 ms was tried once on that machine. The p99 was 215 ms and the sweep fell behind, so the floor stays.
With a dial rate of 60 as well it was 111 ms. Both 80 s runs had many more slow fsyncs than the profiled one, and no control run.

## Changes to the harness

The load, the rewind and the timeouts are unchanged. The oracle now also judges, at the SIGKILL, the saved keys that the cursor has
passed and the age of the oldest new key that is not findable. Only the daemon that prepares the ledger has a raised dial rate.
One final run used `--rewind-share 0`, which is a sweep at exactly the pace of the interval; the default adds 10 minutes of arrears.

## Not tried

- Fewer false positives, with more bits a key. The disk target has room for that.
- Committing on the caller's goroutine, which would save a hand-off.
- Spreading a region's dials over its share of the lap. They now go out together, at the full dial rate.
- Charging a turn by its CPU time. An uncached page costs several times what a cached one does.
