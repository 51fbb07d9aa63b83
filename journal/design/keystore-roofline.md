# The keystore's roofline, and the missed latency target

The current figures and their commands are in [docs/storage.md](../../docs/storage.md). The stages were measured at commit 491971c.

## Stages

The limits are estimates. The other column is measured with the benchmarks of `internal/keystore` on 2 cores.

| Stage | Limit, a key | Measured, a key | The gap |
|---|---|---|---|
| Hash | one SHA-256 block: 50 ns | 103 ns; 244 ns with the copy and the sort | Not worth more work |
| Commit, one key | one fsync: 0.45 ms | 0.41 to 0.52 ms | None |
| Commit, 100,000 keys | hash, plus 39 bytes at 1.5 GB/s: 80 ns | 1.1 to 1.5 us, with key generation | Sorting, and copies between runs |
| Duplicate check | one cached `pread`: 1 us | 2.2 to 2.9 us, with key generation and hash | False positives at 45 us each |
| Compaction | 44 bytes read and written at 1.5 GB/s: 60 ns a level | 850 ns for a whole shard, with its fsyncs, on a busy machine | Pebble decodes and encodes each row |
| Scan, alone | 44 bytes at 2 GB/s: 22 ns | 213 to 328 ns | Pebble's merging iterator is two thirds of it |
| Scan, shared by 21 | reading 50 bytes: 5 ns | 24 to 25 ns | Half is the share of the first read |

In all, ingest into 90 million keys costs 7 to 9 CPU us a key at 4,000 keys a call. At 100 keys a call it costs 13 to 22 us,
which is below 150,000 keys/s: each key then lands alone in its shard and pays for a new run, and each call for an fsync.
Packing many keys into one row would bring compaction and scans near their limits. It was not built.

The small puts of a commit group now share one run per shard. Measured alternately, 2 million keys into 90 million, 16 callers:

| | Keys/s | CPU, s |
|---|---|---|
| A run per call | 192,000; 183,000; 186,000 | 18.1, 19.3, 19.4 |
| A run per group | 193,000; 197,000; 201,000 | 18.3, 18.1, 17.4 |

That is 6%. The earlier figures were 74,000 to 136,000 keys/s, and 184,000 to 265,000 at 4,000 keys a call. The first row has the
same commit path, so most of the difference is probably the machine. The largest remaining cost is the filter's `pread`, a fifth of the CPU.

## Provide p99

The explanation below was a wrong guess: these runs renewed no slot. See [provide-latency.md](provide-latency.md).

The target is 25 ms at 40,000 keys/s during a sweep. Measured: 23 ms at 9 million keys, 243 ms at 90 million and 7.4 s at
900 million, where the median is 7.8 ms.

Announcing the ingest already takes 1.35 of the 2 cores in the smallest run. A 20 s profile of that load, with 9 million keys
and 2,000 peers on a busy machine, has no single hot spot:

| Share of CPU | |
|---|---|
| 17% | HTTP handler, of which 10 points are the duplicate check |
| 15% | encrypting and writing frames |
| 14% | scans for new keys |
| 13% | Noise handshakes |
| 9% | commits |

The large runs were not profiled, so the cause of their tail is an inference. With 5,000 peers a slot comes about every 8
minutes, and at 900 million keys it holds about 110 million records, which are sent as fast as the CPU allows. That is about a
minute of CPU time, while 0.4 to 0.6 of a core is spare. Go schedules goroutines without priorities, so provides slow down, the
32 callers fall behind their schedule, and the lag accumulates. The tail grows with the slot's size, as this predicts. At 60,000
peers a slot is a twelfth of that size, close to the 90-million run, so the target would probably still be missed.

A second candidate is a full write buffer. While the 900-million store was built at 380,000 keys/s, calls waited up to 3.4 s,
about the time that the rebuild of one shard's filter takes. At 40,000 keys/s the buffer has 14 s of room, but a flush that is
short of CPU could use that up.

Neither remedy had been tried then: pacing a slot's transfers over the time until the next slot, and rebuilding filters outside the
flush. Recording latency over time beside the slots would tell the two causes apart.

## A wrong guess in the harness

The daemon needs a ledger that shows the old keys as announced, or it sends them all at once. With a ledger copied from a small
store it still did. A changed listen address was suspected. The cause was the audits, which rightly found that the peers lacked
the keys, so the harness marks each peer's one resend of the interval as used.
