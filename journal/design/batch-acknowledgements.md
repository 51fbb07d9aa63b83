# Acknowledgements from batch peers

## Problem

The planner preempts and judges a transfer only at acknowledgements (finding 35 of the [promise check](promise-check.md)).
The batch client wrote four updates of 2,048 keys before it read a reply. Each call also opened its own stream.

## Choice

Updates start at 128 keys and follow the measured rate. The client reads replies early when its writes block. The size
is remembered per peer, and a session keeps one stream: 41 calls opened 41 streams before, and now open 1.

Measured in virtual time on the link model of `internal/batch/flow_test.go`, with a progress period of 10 s:

| 10,240 keys, RTT 100 ms | First acknowledgement: before | after | Longest gap after | Bytes |
|---|---|---|---|---|
| Bandwidth limit, 100 B/s | 2,622 s | 41 s | 41 s | +0.34% |
| Bandwidth limit, 2,000 B/s | 131 s | 8.2 s | 8.2 s | +0.14% |
| Link, 1,000 B/s | 66 s | 4.2 s | 5.0 s | +0.28% |
| Link, 2,000 B/s, 16 KiB buffer | 123 s | 2.2 s | 6.7 s; 11.7 s at the start of a second call | +0.14% |

| 100 Mbit/s, RTT 300 ms | Before | After, size unknown | After, size known |
|---|---|---|---|
| 300,000 keys | 11.30 s | 11.60 s | 11.30 s |
| 4,000 keys | 0.31 s | 0.61 s | 0.31 s |

## Options

| Option | Why not |
|---|---|
| Read replies once writes have blocked for the whole period, instead of three quarters | Measured: gaps of up to 19.9 s in a second call, against 11.7 s |
| Always 128 keys (not built) | Four updates may be in flight, so a round trip would carry 16 times fewer keys |
| 128 keys, then 2,048 (not built) | Buffers hide a slow link from `Write`. Below 6.5 kB/s the second reply exceeds the default RPC timeout |
| The stock sender's `flowControl` (not built) | It relies on ending a window in mid-write, but an update starts with its length |

## Cost on sockets

The batch half of `batch-bytes`, one run each, on two cores shared with other work. All promises held in both.

| Announce streams | Before | After |
|---|---|---|
| First announcement, per record | 32.01 B | 32.01 B |
| Unchanged interval | 19.2 kB | 19.2 kB |
| 1% replaced | 17.1 MB | 17.1 MB |
| Records in the first interval | 9.16 million | 10.96 million |

The second run began beside tests under the race detector, so its first 4 h were repeated in three alternating pairs. The
excess records did not recur. The first pair ended before the announcement did, and its run of the new client failed for
a reason that was not recorded; no promise was reported as violated.

| First 4 h | Before | After |
|---|---|---|
| Records, millions | 7.79, 9.53, 9.30 | 6.85, 9.27, 9.03 |
| Messages | 6,550, 7,193, 6,597 | 9,381, 10,451, 9,644 |
| Provided to findable, p50 | 22.8, 16.2, 11.1 s | 26.2, 18.9, 18.5 s |

The median is worse in every pair. At 360x an update is sized for 100 ms, so CPU-bound peers get smaller updates and sync
more often. The new client also ran first in each pair while the machine's load varied. The causes were not separated.
At the default interval an update is sized for 5 s.

## Limits

- Reconciliation uses the same update size but acknowledges nothing, because its keys come from a snapshot and not from a `KeySource`.
- If a link has become slow since the last visit, the first four updates have the old size. A timeout resets it.
