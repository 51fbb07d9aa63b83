# KB20: a bulk load with a bucket stalled for seconds

**Found by** the developer (a model) of replication: 36 gaps between two acknowledgements of over 10 s, and up to 41 s, in a load of 100 million keys.

**Trace.** A build that dumps its goroutines after 1.5 s without a commit took calls of 4,000 keys from 8 callers, with MinIO and 500 peers, all on a few cores that other programs shared.
In 4 minutes it reached 4.3 million keys, with 49 gaps of 1.5 to 4.1 s and 44 dumps.

| In the dumps | Count |
|---|---|
| Runnable goroutines, median | 134 |
| The committer was in a multipart upload, which it makes under the commit lock | 18 |
| The write buffer was full | 7 |
| Level 0 was deep enough to delay flushes | 0 |

**Likely cause.** Calls of over 1,000 keys do not make the transfers take turns. The committer and the flusher, one goroutine each, then queue behind a hundred transfers at every wake-up,
and a multipart upload has many. A flush needs the commit lock twice, so it also waits for uploads, until the buffer is full and commits wait for it.
The shared cores lengthened these gaps, and those of 41 s were not reproduced.

**Fix.** Background work takes turns while a bulk call is older than 1 s, and flushes no longer run one at a time. Turns during all bulk calls would [cost 14 to 20% of the delivery rate](../../design/provide-latency.md).

**An earlier attempt.** Transfers took turns while a bulk call was older than 0.5 s. The same load ran against MinIO and 200 peers, with the daemon on 2 cores of an idle 32-core machine, alternately three times each.

| Up to 12 million keys | Without turns | With turns |
|---|---|---|
| Longest gap | 0.24 to 0.25 s | 0.16 to 0.19 s |
| Duration | 40 to 45 s | 37 to 40 s |

No run stalled, so this cannot show that turns remove the stalls, and it was not recorded whether any call was old enough to cause turns. The load of 100 million keys was not repeated.

With the tiered tables, one load of 8 million keys into a store of 100 million, with 1,000 peers, ran at 276,000 keys/s. Its longest call took 0.55 s, and no sampled key was unfindable.

**Test.** `TestTransfersYieldToAStalledBulkCall` shows the turns, and not that the gaps are gone.
