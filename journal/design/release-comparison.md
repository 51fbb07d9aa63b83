# The announcer's figures against 0.3.0

Many published figures were those of 0.1.0 or 0.2.0, from several machines. They were measured again beside 0.3.0 (0517994) on one AMD EPYC virtual machine with 32 cores,
to find what the new scheduler and keystore had made worse. [Performance](../../docs/performance.md) has the commands. The new build is 7e60089 for the first three rows, ed7e7d1e for the next five, and the final code for the last two.

| Workload | Runs: old; new | 0.3.0 | New |
|---|---|---|---|
| Acknowledged records on 2 cores, million a second | 3; 3, alternating | 9.7 to 10.5 | 12.0 to 13.8 |
| 1 million keys to 500 stock servers: wall; CPU, s | The same | 20.9 to 25.7; 8.7 to 9.8 | 22.3 to 24.9; 9.2 to 10.1 |
| One HTTP caller with 100,000 keys a call, thousand keys/s | The same | 781 to 820 | 888 to 968 |
| 16 HTTP callers with one key a call, calls/s | 2; 3, alternating | 7,800 to 9,300 | **4,900 to 6,700** |
| One HTTP caller with one key a call, calls/s | The same | 1,100 to 1,230 | **780 to 1,070** |
| `steady-state`, cores: no uploads; a trickle | 1; 3, side by side | 0.33; 1.01 | 0.27; 0.84 |
| Its peak RSS, MiB | The same | 531 | 496 to 550 |
| `capacity` for 13 h, failed checks | 1; 1, side by side | 71 of 158,000, and the run was cut off | 0 of 226,000 |
| The plugin's first announcement, s | 3; 3, side by side | 7.1 to 7.9 | 6.8 to 8.6 |
| Lowest findable share in a downtime of 2 h; 8 h, virtual | 1; 1 | 98%; 19% | 98%; 19% |

**Calls of one key are slower.** In the first batch the new build's runs had more neighbours on the machine, which could have explained it. With nothing else running the gap stayed.
A separate profile found about 2.5 µs more CPU time a call, spread over admission and the keystore's maintenance, and the same fsyncs. On a Xeon machine the gap was an eighth, so the rest is not traced.

The downtime cells with uniform churn are lower than those published before (31% after 8 h). That is the smaller network and its seed: 0.3.0 gives the same shares there.

## What gave no figure

- `BenchmarkPeer` of `batchserver` did not end within 5 minutes on 2 cores.
- `batch-bytes` at five times its compression, on a host that took about a tenth of the CPU time, had one violation of P6 in its batch half. With churn it did not end within 5 minutes. Neither is traced.
  Its streams carried 32.0 bytes a record to batch peers and 91.0 to stock peers.
- The gateway's test with 100 Kubo clients and `record-cost` on sockets were not run.
