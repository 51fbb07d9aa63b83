# Provide latency during a sweep

## Problem

The target is a p99 of 25 ms at 40,000 keys/s in calls of 100, during a sweep, on 2 cores. `keysweep-sim store serve` had
measured 23 ms at 9 million keys, 243 ms at 90 million and 7.4 s at 900 million. **The target is still missed.** The benchmark
was corrected, and no change to the daemon was kept.

All figures are measured. The machine was an 8-core AMD EPYC virtual machine, with mostly 1 to 6% of steal time where that was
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

## Not tried

- Limiting transfers only while provides are arriving, which would keep the peak delivery rate.
- Spreading a slot's transfers over the time until the next slot. That alone cannot meet the target on this machine, because
  runs without a slot miss it too.
- Using less CPU for a new key's delivery, or running on more than 2 cores.
- 60,000 peers, where a slot is a twelfth of the size.
