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

The send path is the same in both, so the gain lies in the keystore and planner changes between them. They were not timed one by one.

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

The target of 4 times faster is missed on 8 cores. The 500 servers need 240 to 272 CPU-s for 21 million records, and have 6 cores.
Their profile has 78% in the DHT's stream handler, of which 6 points are the simulator's store. The way of sending does not change
their cost: with 500,000 keys they used 141 CPU-s by default, 138 with a cap of 64, and 155 with one window in flight (one run
each). The only lever left is the spare replica, which is worth 5% and which P2 needs.

With 14 cores for the servers, one run took 33.5 s against 151.1 s, which is 4.5 times faster on 25 times less CPU.
