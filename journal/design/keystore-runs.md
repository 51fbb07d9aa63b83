# Runs of the keystore at full size

The method is in `docs/storage.md`. These runs used format 1, on machines with 32 cores and 128 GiB unless stated otherwise.

**At 900 million keys all four targets are met.** The margin for p99 is small, and a host with much steal time uses it up.
Each row is one run.

| Keys at the start | Cores of the machine | Steal | Load, min | p50, ms | p99, ms | p99.9, ms | Peak RSS, MiB | Bytes a key | Restart, s | CPU, cores |
|---|---|---|---|---|---|---|---|---|---|---|
| Target | | | 20 | | 25 | | 1,024 | 48 | 5 | |
| 9 million | 8 | 10% | 20 | 2.5 | 24.1 | 54 | 454 | 46.0 | 1.0 | 1.09 |
| 90 million | 8 | 2% | 20 | 2.8 | 16.9 | 28 | 523 | 44.6 | 0.9 | 1.32 |
| 90 million | 8 | 15% | 20 | 3.4 | **25.5** | 50 | 533 | 44.6 | 1.0 | 1.36 |
| 900 million | 8 | 2% | 20 | 3.4 | 20.5 | 45 | 704 | 42.6 | 1.1 | 1.62 |
| 994 million, logging slow file operations | 8 | 8% | 20 | 3.6 | 22.1 | 52 | 709 | 42.6 | 1.0 | 1.61 |
| 900 million, `--rewind-share 0` | 32 | 0.1% | 11 | 2.2 | 11.0 | 19 | 687 | 42.6 | 0.8 | 1.32 |

Steal is the CPU time that the host withheld, divided by the time that the machine used. `--timeline FILE` saves it and the
latency for each second. The 8-core machines have 32 GiB of memory, and other programs ran at low priority beside their two largest runs.
In those two the disk took about 39 MB/s of writes, in samples of 30 and 180 s.

Restart is the time to the first accepted provide after the SIGKILL. In every run no call was refused, and every sampled saved key
that the cursor had passed was renewed on all of its 20 closest peers. The oldest sampled new key that was not findable at the
SIGKILL was 141 to 150 s old, because a sustained load is delivered in laps of 150 s. After the restart, all of the about 20,000
sampled new keys reached their 20 closest peers. [The journal](provide-latency.md) has the causes of the tail.

The store alone, with `taskset -c 0,1 keysweep-sim store ...`:

| Workload | Arguments | Keys/s |
|---|---|---|
| New keys into 90 million, 4,000 a call (target: 150,000) | `put DIR --keys 4000000` | 419,000; 441,000; 444,000 |
| New keys into 90 million, 100 a call | `put DIR --keys 2000000 --keys-per-call 100 --callers 16` | 139,000; 168,000; 177,000 |
| 1 million keys into an empty store | `put DIR --keys 1000000` | 1,500,000 to 1,670,000 (0.8 CPU-s) |
| Saved keys again, in 90 million | `put DIR --repeat --keys 400000 --keys-per-call 100` | 38,000 to 44,000 |
| `Sync` into an empty store | `sync DIR --keys 45000000` | 374,000 (RSS 322 MiB) |
| `Sync` of the unchanged set | the same again | 205,000 (RSS 391 MiB) |

`go test ./internal/keystore -run '^$' -bench . -cpu 2` times each stage. A scan costs 25 ns a key delivered when 21 peers
share it, and 330 ns for one peer alone.
