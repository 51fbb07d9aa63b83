# KB21, KB22, KB64: a sync or an ingest held up the sweep

**Found by** the developer (a model) of the keystore, in [benchmarks](../../design/keystore-latency-regression.md) at 90 and 900 million keys.

**Symptom.** Beside 40,000 new keys/s in small calls, a sync left every sampled swept key unrenewed for 314 s. On a busy host the ingest alone left 81%.
Those runs were far shorter than the grace, and early renewals rank below new keys, so they did not show a broken promise. The first run below does.

**Cause.** The sweep's reads take no lock that a sync holds. But while small calls arrive, transfers wait for turns, and on congested processors they get only a fixed floor.
A sync has turns of its own, and causes such congestion. Nothing raised the transfers' share when their deadline came.

**Fix.** Once over a quarter of a region's peers have needed records for half of the grace, transfers take no turns. Their many goroutines then get most of the CPU time.
The calls slow down, and a sync still waits for its turns.

**Rejected on paper.** Holding the sync at a lower floor does nothing for the ingest alone. The age of the oldest backlog as the signal would let one slow peer end the priority of calls for good.

**Measured** with the daemon, 200 peers and the harness on 2 cores that other programs shared, at a load average of 19 to 42 on 8 cores. The interval of 110 s gives a grace of 10 s, and makes the daemon send all keys.

```sh
keysweep-sim store build DIR --keys 3000000
keysweep-sim store serve DIR --cores 0 --peers 200 --keys 600000 --rate 10000 --sync-keys 3000000 --rewind-share 0 --daemon-flag=--interval=110s
```

| Alternately | Swept keys that were not findable | Million records in 60 s | `Provide` p99, ms | The unchanged sync, s |
|---|---|---|---|---|
| Before | 45,808 of 62,362 | 20 | 416 | did not end |
| After | 0 of 19,642 | 65 | 258 | 35 |
| Before | 1,982 of 21,998 | 59 | 193 | 30 |
| After | 0 of 96,542 | 81 | 288 | 21 |
| Before | 0 of 85,170 | 78 | 245 | 14 |
| After | 0 of 71,728 | 78 | 439 | 20 |

The other programs' load varied more than the builds differ, so this shows the direction and no size. Every run ended with overdue regions, because the load exceeded those cores.
One more run of the new build was interrupted before it printed its result. The runs at 90 and 900 million keys were not repeated.

With [the cheaper sync](../../design/bulk-commands.md) and the rebuilt keystore, the same command on 2 otherwise idle cores took 5.8 s for the sync and had a p99 of 37 ms. The release 0.3.0 took 8.1 s and 191 ms.
Each ran once, and neither left a swept key unfindable, so this size no longer shows the symptom.

One run with 100 million keys and the tiered tables renewed all 5,460 sampled keys in 80 s, beside the sync. Its p99 was 6.5 s, while other benchmarks wrote to the same disk.

**A slow fsync suffices for that.** A call waits for the commit in progress and for its own, each with two fsyncs, and the benchmark's 32 callers fall behind their schedule once that exceeds 80 ms.
These are single runs of a sync of 25 million keys beside 40,000 new keys/s, with 1,000 peers, and one core for those and the callers. The last three ran on tmpfs for 1.2 million keys, under `strace -e inject=fsync,fdatasync:delay_exit=DELAY`.

| An fsync takes | Keys/s | `Provide` p50; p99, ms | Swept keys that were not renewed | The sync, s |
|---|---|---|---|---|
| 0.3 ms, and at most 7, by a probe on the same ext4 | 40,000 | 3.3; 17 | 0 of 1,274 | 24 |
| No delay | 40,000 | 13; 100 | 2,758 of 3,518 | did not end |
| 10 ms more | 38,600 | 156; 1,378 | 1,393 of 3,390 | did not end |
| 30 ms more | 18,500 | 14,815; 34,619 | 0 of 3,705 | did not end |

Every sampled new key was delivered. Other programs shared the cores of the last three runs, so only their rates say something about the disk. A run of 50 million keys without a sync or `strace`, at a load average of over 100,
had a p99 of 144 ms and left 2,629 of 3,601 swept keys unrenewed. The disk of the run with 6.5 s was not probed, so its cause remains an inference.

**Cost.** While records are late and the CPU is the limit, small calls lose their priority, and can take seconds, as [before turns existed](../../design/provide-latency.md).

**Tests.** `TestOnlyLateTransfersNeedNoTurn`, `TestTransfersOvertakeSmallCallsWhileRecordsAreLate`.
