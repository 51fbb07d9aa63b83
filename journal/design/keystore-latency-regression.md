# A suspected regression of Provide's p99, and the sync under load

## Problem

One run of commit 21864cd at 90 million keys had a p99 of 32 ms, where commit 191be65 had had 17 ms on another machine. The floor is 25 ms.

## Side by side

`store serve` on copies of one store of 90 million keys. The loads cover the first two minutes after a start, which are the busiest.

| Machine and method | 191be65, p99 in ms | Later code, p99 in ms |
|---|---|---|
| 4 cores, alternately, 150 s, against 21864cd | 29, 25, 55 | 35, 48, 25 |
| The same machine later, 125 s, peers in their own process, with the block index | 169, 125, 81 | 205, 117, 185 |
| 32 cores on a quiet host, both at once, 110 s, peers in their own process, against 9e68069 | 13.6, 13.8, 12.6 | 13.0, 11.9, 12.4 |

**The last row shows no regression.** The later code also used 3% less CPU for 3 to 9% more records. The oracle found no violation in the first and the last row.

**The harness was part of the tail.** The stalls of 100 to 230 ms in the first row came in seconds in which the harness used nearly both of its cores.
Its callers shared a Go runtime with 5,000 peers, whose mark phases took 0.2 to 0.8 s. The peers now have their own process, and keep no filters of unsampled keys,
which with their garbage had brought the harness to 8.7 GB.

**The host matters more than the version.** In the second row both versions delivered 30 to 40% fewer records a second, restarts took about 1.7 times as long, and all six runs
left swept keys unrenewed at their end. Steal time was only 0.4 to 6%, so it does not show such a host. The later code was worse there in two of three pairs, and dialled nearly twice as often.
The harness changed between those rows too, and the old one was not run again on that machine, so the host is an inference from the restart times and the last row.

## Changes

In execution traces of a sync beside ingest, over half of the bursts of slow calls overlapped a mark phase of the daemon's garbage collector.
Under small calls it allocated 125 MB/s, a third of it to add to the runs.

| Change | Its own gain |
|---|---|
| Merge a cascade of runs in one allocation, at a size ratio of 2 instead of 3 | `BenchmarkAddRun`: 21.5 to 16.8 MB. The guess had been half; the copies of the run list were the rest |
| List the runs by pointer | 16.8 to 10.8 MB. The effect of the two on p99 was not measured alone |
| Count the index in the sort buffers, and free them after the comparison | Peak RSS of an unchanged sync of 60 million keys: 277 and 279 MiB before, 238 and 232 after |
| A counting pass before the sort of a buffer | 324 to 95 us a buffer. **No gain end to end** together with the row above: 72.5 and 70.7 CPU-s before, 78.7 and 69.1 after |
| Decode base32 eight characters at a time | 344 to 224 ns a line, one run each on a loaded machine |
| A block cache of 16 MiB instead of 32 | With the sort buffers, at 15 million keys: 348 to 356 MiB before, 256 to 264 after |
| Remove an interrupted sync's files in the background | Opening a store with 11 GB of them: 4.4 and 4.9 s before, 0.05 and 0.03 s after. Before it, a restart during the sync of 900 million keys took 4.8 s |

## A sync still displaces the sweep

| Beside 40,000 new keys/s, one run each | Steal | Load, s | p99, ms | Million records/s | Swept keys not renewed |
|---|---|---|---|---|---|
| 900 million keys, no sync | 0% | 360 | 12.7 | 1.56 | 0 of 15,192 |
| 900 million keys, a sync reading | 0% | 314 | 15.0 | 0.87 | **17,314 of 17,314** |
| 60 million keys, a sync that removed 36 of 48 million, before these changes | 1% | 400 | 23.4 | 0.80 | 0 of 162 |
| The whole of that sync, after them | 11% | 817 | **43.6** | 0.73 | **104 of 126** |

The new keys alone need 0.84 million records/s. The conclusion from 71 million keys, that a sync no longer stops announcing, was wrong for the sweep: a small store needs too little of it.
The likely cause, which was not traced: syncs and transfers get turns independently, so the sync takes the spare half core whether or not renewals are waiting.
It ran at over twice its floor. Holding it at that floor while renewals are due is the next thing to try.

## A sync on a starved machine

A sync of 300 million keys beside 40,000 new keys/s ran on a host whose steal time was 53% of the CPU time used. The daemon got 1.0 to 1.6 slow cores, accepted 29,000 keys/s,
missed 82% of the swept keys, peaked at **1,048 MiB** and restarted in 9 s. The sync did not end in 34 minutes. Every sampled new key was delivered after the restart.

In an earlier attempt there the sync read 36,000 keys/s, a tenth of its floor. By the code, a class with a single goroutine gets at most one turn for each network poll,
however much credit it has, and polls are slow on a saturated daemon. That was left as it is, because announcing should come first there.

On the slow host of the comparison above, an unchanged sync of 90 million keys beside that ingest did not end in 15 minutes. The p99 was 919 ms and 681 of 984 swept keys were
not renewed, against 167 ms and 861 of 1,063 in 10 minutes without a sync. No unchanged sync beside ingest has run to its end yet.
