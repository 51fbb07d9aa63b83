# Send throughput and the comparison with upstream

All figures are measured on AMD EPYC virtual machines, with the announcer on 2 cores. The oracle found every sampled key of
keysweep findable in every run.

## Where the baseline stood

The baseline already had the frame template, 63 KiB writes and pipelined windows. With the benchmark added (f27d225) it sent 7.1
million records/s against a target of 2.6 million, at 290 ns of CPU a record. The send path and a shared scan alone cost 225 ns.
A profile of 6 million keys to 300 lightweight peers:

| Share | Work |
|---|---|
| 30% | Reading keys, of which 25 points are misses of the 48 MiB page cache |
| 22% | ChaCha20-Poly1305 |
| 16% | System calls |
| 8% | Encoding frames |

## What was tried

5 million preloaded keys to 500 lightweight peers at ba91004, the variants in turn, three runs each:

| Variant | CPU, s | Million records/s | Outcome |
|---|---|---|---|
| Noise, cap 512 | 28.3, 29.0, 30.1 | 8.6, 8.4, 8.1 | Kept |
| TLS before Noise | 28.7, 30.3, 35.1 | 8.4, 7.4, 6.5 | No gain |
| Cap 64 | 29.1, 30.4, 31.8 | 8.1, 7.5, 8.0 | No gain |

- AES-GCM is 1.5 times as fast as ChaCha20-Poly1305 here, so TLS was expected to win. It did not, probably because it makes a system
  call for every 16 KiB where Noise makes one for 63 KiB. Noise stays first because a peer without TLS would cost a round trip.
  QUIC costs 2.2 times the CPU per record, so TCP addresses are tried first. `BenchmarkSend` and `BenchmarkVisit` keep all three.
- Fewer concurrent transfers were expected to share more cached pages. The total did not move. What remains is at most a quarter
  of the CPU, and would need the transfers of one region to advance together. That was not built: a 1 Gbit/s link is full at a
  fifth of the present rate.

## Against the baseline

10 million preloaded keys to 1,000 lightweight peers, the two commits in turn:

| Commit | Million records/s | CPU, s |
|---|---|---|
| f27d225, the baseline with the benchmark | 7.1, 9.0, 7.4 | 62.0, 49.2, 56.9 |
| 1acb85e | 10.1, 11.5, 9.4 | 47.6, 40.5, 46.6 |

The send path is the same in both, and [timing the commits one by one](baseline.md) traced the gain to d084fd1.

## What the release window costs

Since d66c1e7 a first announcement is slower. The same benchmark, with the four variants at the same time on one machine, six times:

| Variant | CPU, s | Median million records/s | Median peak RSS, MiB |
|---|---|---|---|
| 0d3fc0e | 60.3, 59.4, 51.3, 52.3, 60.2, 47.0 | 8.2 | 467 |
| 7b72cc2 | 67.8, 61.1, 58.0, 53.7, 65.5, 60.5 | 7.6 | 467 |
| 4c34bc4, with the release window and pacing | 66.0, 84.7, 68.9, 69.0, 73.5, 73.5 | 5.9 | 592 |
| 4c34bc4 with at most 128 transfers of new keys | 64.6, 53.8, 64.4, 55.6, 64.4, 57.8 | 7.0 | 487 |

New keys may take three quarters of the sessions, and the bound of 128 that repair and sweep have gives the CPU time back. In the
profile of the unbounded variant, misses of the page cache take 24%, encryption 18% and system calls 17%. The bound was not kept:
where each peer is the limit it could make a first announcement three times as long, and 5.9 million records/s already fill
a 1 Gbit/s link four times. Alone on a machine, afe7b2a sends 9.2, 7.9 and 7.6 million records/s, where 1acb85e had sent 10.1.

## Upstream

The first comparison showed keysweep 7.2 times faster on 49 times less CPU (41 s and 12 CPU-s against 297 s and 584 CPU-s). It was
wrong. The records column showed 40 a key for upstream: its reprovide of all regions at start-up overlapped the provides. The
benchmark now turns that off. That in turn exposed that upstream does not send keys provided before it has measured its prefix
length, so the benchmark waits for that too.

| Run on 8 cores | keysweep, s | Corrected upstream, s | Ratio | CPU ratio |
|---|---|---|---|---|
| 4 workers | 47.9 | 163.9 | 3.4 | 21 |
| 16 workers | 42.6 | 174.0 | 4.1 | 24 |
| 4 workers | 46.6 | 177.1 | 3.8 | 22 |

The target of 4 times faster was missed at first. The 500 servers needed 240 to 272 CPU-s for 21 million records, and had 6 cores.
Their profile has 78% in the DHT's stream handler, of which 6 points are the simulator's store. The way of sending does not change
their cost: with 500,000 keys they used 141 CPU-s by default, 138 with a cap of 64, and 155 with one window in flight (one run
each). The only option left seemed to be the spare replica, which is worth 5% and which P2 needs.

With 14 cores for the servers, one run took 33.5 s against 151.1 s, which is 4.5 times faster on 25 times less CPU.

## Meeting the target: cheaper servers, not a faster sender

The conclusion that only the spare was left was wrong. Two fifths of the servers' CPU time came from
[packing them in one process](simulated-peers.md). The set-up stayed the same: 6 cores for the servers, and the same servers for both
announcers. The variants ran in turn on one 8-core machine, and every sampled key had 20 holders.

| Announcer | Servers | Wall time, s | CPU, s | Servers' CPU, s |
|---|---|---|---|---|
| keysweep at 7b72cc2 | Old | 44.0, 44.0, 42.6, 43.3 | 16.1, 14.9, 15.1, 15.0 | 247, 252, 243, 247 |
| The same product code, at b730af7 | New | 25.8, 26.5, 25.4 | 13.0, 13.6, 12.6 | 147, 151, 141 |
| keysweep at b7b4ab4 | New | 26.5, 29.0, 26.5 | 13.7, 14.1, 12.7 | 145, 161, 150 |
| Corrected upstream | Old | 193.8 | 380 | 476 |
| Corrected upstream | New | 169.0, 171.4, 172.3 | 334, 338, 340 | 398, 396, 401 |

keysweep is now 6.5 times faster on 25 times less CPU. **All of that gain is the simulator's.** The product's changes in the same
period, the release window and the pacing, add 3% to the wall time, which is within the noise, and save a fifth of the dials.
The one pair on the old servers gave 4.4 here, against 3.4 to 4.1 before, so the earlier miss was as large as the variation between machines.

### What a sender can do for a Go server

500,000 keys at b730af7. Runs with \* had fewer runs beside them, which makes them up to a quarter cheaper, and the
machine grew faster during the series. Only a large effect could show.

| Variant | Servers' CPU, s | Outcome |
|---|---|---|
| Default | 83, 80, 74 | Kept |
| Cap 64 | 89, 80, 72 | No gain |
| Windows of 1,024 records instead of 8,192 | 93, 80, 59 | No gain |
| Windows of up to 32,768, and 2 GiB in flight | 84, 78, 53\* | No gain |
| Writes of 8 KiB instead of 63 | 69\*, 56\*, 57 | No gain over the runs beside them |
| A second address, for QUIC | 98, 91, 68 | About 17% more than the runs beside them |

A frame already has only the fields that a server requires, and one address if the node has one. More streams for each peer were
not tried, because the servers' cores are already full. They are idle for 6 to 9% of a delivery, start and tail together, so
better scheduling could gain at most 2 s.
