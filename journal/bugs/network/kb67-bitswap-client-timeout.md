# KB67: one Bitswap client of a shared host timed out

**Found by** the pool's author (a model), in `BenchmarkSharedHostClients`.

**Evidence.** [The earlier runs](../../design/connection-cap.md) are all there is; the benchmark needs idle cores, and was not run again. 1 of 907 clients timed out on an overloaded machine. In a diagnostic run
such a client was still connected, and got its block 0.1 s later. On idle cores none of 2,754 failed, against 2 without keysweep.

**Verdict.** No defect was shown, and none was fixed. The simulated peers share the clients' process, so the timeout measures that process's CPU. An expected failure would need an
overloaded machine, so there is none. The benchmark still fails if keysweep makes more clients fail.
