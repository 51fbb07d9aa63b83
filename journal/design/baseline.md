# Baseline

The tag `baseline` is commit `faab4fd6e455dc4ef39ca0038178897c87819e77`, the first that does the whole job: the daemon
announces its keys to unmodified DHT servers, and the oracle confirms it. Later versions are measured against it.

## Each change's own effect

These are the commits that touch the planner's transfers, the engine, the sender or the keystore's write path, up to d66c1e7.
Each row includes those above it, so a commit's own effect is its difference from the previous row. Two benchmarks, with the
daemon on 2 cores and lightweight peers on 6:

- **Delivery:** `keysweep-sim bench --announcers keysweep --kind lightweight --peers 1000 --keys 5000000 --preload`
- **Ingest and delivery:** `keysweep-sim bench --announcers keysweep --kind lightweight`

They were measured in three rounds of random order, four at a time on a 32-core AMD EPYC virtual machine. The first and the last
commit ran twice a round, and show a noise of about 10% either way. Every sampled key had 20 of 20 holders in all 144 runs.

| Commit | Change | Delivery, CPU-s | Median million records/s | Ingest and delivery, CPU-s | Effect on delivery CPU |
|---|---|---|---|---|---|
| f27d225 | The baseline with the benchmark | 29.0 to 34.0 | 7.2 | 5.3 to 6.4 | |
| 97d7bc2 | State writes go through the log | 33.5, 35.9, 31.5 | 6.9 | 6.0, 6.5, 5.3 | Noise |
| 9514075 | A provide overrides a sync under overload | 34.3, 34.0, 32.4 | 6.9 | 5.9, 6.7, 5.8 | Noise |
| fc3beb6 | Only new keys need admission | 31.4, 27.5, 30.8 | 7.5 | 6.6, 6.0, 5.4 | Noise |
| c79dcbf | Four fixes for unfindable keys | 27.3, 34.5, 30.2 | 7.9 | 6.4, 6.4, 6.0 | Noise |
| 690ba9b | New keys yield to repair | 36.3, 35.6, 34.5 | 6.4 | 6.0, 6.3, 5.8 | Probably +10% |
| d084fd1 | A backlog goes out in keyspace order | 24.2, 20.9, 22.4 | 11.2 | 6.2, 6.4, 6.1 | **-37%**, and -29% against the baseline |
| 15fb047 | The class with the fewest tasks starts first | 22.6, 24.1, 21.9 | 11.1 | 6.5, 5.7, 6.0 | Noise |
| e2cfd2d | A key's holders advance together | 25.6, 26.6, 24.2 | 9.6 | 6.3, 5.5, 5.7 | Probably noise |
| 75510a4 | A dial waits for a closing connection | 22.1, 23.2, 23.0 | 10.9 | 6.4, 6.1, 5.8 | Probably noise |
| 5d58067 | Fewer transfers when throughput binds | 25.4, 25.1, 23.3 | 9.6 | 6.1, 6.1, 6.0 | Noise |
| a1602ae | Sweep and ingest yield to slow repairs | 24.2, 21.9, 24.2 | 11.0 | 6.2, 6.5, 5.9 | Noise |
| 066ce46 | Exact majority positions | 23.5, 20.0, 23.2 | 10.7 | 6.5, 5.6, 5.6 | Noise |
| 36f2d1b | Fewer transfers under a bandwidth limit | 23.9, 27.1, 23.4 | 10.6 | 6.0, 6.1, 5.9 | Noise |
| 9aef33f | Repairs omit the backlog | 25.8, 21.8, 22.2 | 11.6 | 6.5, 6.4, 5.4 | Noise |
| ece10bf | Missing records precede renewals | 24.6, 26.4, 24.2 | 10.3 | 6.1, 5.4, 6.1 | Noise |
| e99d404 | A follow-up in the engine's transfer | 27.9, 24.1, 24.1 | 10.2 | 6.5, 6.2, 5.8 | Noise |
| 0d3fc0e | Successful retries are refunded | 23.1, 25.3, 24.0 | 10.5 | 6.2, 6.2, 5.7 | Noise |
| 7b72cc2 | One resumable source for both transports | 29.6, 26.8, 28.4 | 8.7 | 6.6, 7.0, 6.4 | **+18%**, and +7% when repeated |
| 337e8c0 | [The release window](release-window.md) | 25.1, 27.0, 26.5 | 10.1 | 6.4, 6.7, 5.5 | Noise |
| 4cb15b5 | Releases slow down while upkeep waits | 26.6, 23.5, 25.9 | 9.3 | 6.3, 6.0, 6.8 | Noise |
| d66c1e7 | With 6c465f1: yielding to repair follows throughput | 26.9 to 33.3 | 7.4 | 5.7 to 7.1 | **+16%** |

- The gain over the baseline had been credited to "the keystore and planner changes". It is one planner commit, d084fd1. In
  keyspace order the running transfers belong to neighbouring peers, which can share cached pages.
- 7b72cc2 only moves a type to another package, and was expected to cost nothing. It lost all six pairs of a repeat with
  10 million keys, by 3 to 29%. The cause was not found; code alignment is a guess that was not tested.
- The loss at d66c1e7 is a trade-off, described in [send throughput](send-throughput.md).

Other changes were timed on their own benchmarks: 19f4a01 and ba91004 in [the batch record store](batch-record-store.md), the
pacing of background work in [provide latency](provide-latency.md), and the cheaper servers in [simulated peers](simulated-peers.md).
