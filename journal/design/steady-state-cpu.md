# The steady state's CPU time

At commit 191be65, a node with 350 million keys on 60,000 peers at 2x used 1.3 cores for 430,000 records/s. The goal was half
of that per record. **It is missed:** the node needs 10% less per record without uploads, and 63% more with a trickle of them.
All figures are measured on AMD EPYC virtual machines with other tenants, so only those within one pair or round compare.

## The whole daemon

`steady-state` at 14ce0f0 and at 191be65, side by side on 2 cores each, in three pairs that swapped cores. All six passed. The setting of the goal itself was not rerun.

| Phase | Build | Cores | µs a record | Dials/s |
|---|---|---|---|---|
| `quiet` | New | 0.598, 0.582, 0.583 | 1.51, 1.44, 1.45 | 83, 83, 83 |
| | Old | 0.735, 0.713, 0.698 | 1.68, 1.67, 1.56 | 83, 83, 83 |
| `trickle` | New | 1.19, 1.27, 1.12 | 3.11, 3.14, 2.80 | 238, 312, 233 |
| | Old | 0.86, 0.84, 0.80 | 1.89, 1.80, 1.86 | 97, 110, 97 |

With the trickle the two do different work. The new daemon makes uploads findable in 5 to 7 minutes, with 153 to 196 dials a peer in 22 h. The old one takes 18 to 23,
against a target of 10, and hardly adds to its probes. In the setting of the goal it made 250 visits/s, and why it makes fewer at 60x was not traced.
The run with 196 exceeds the target of 170. The spacing of dials takes about two hours to grow, and may not have finished before the phase.

Both phases lie in the first interval, where the new daemon still sends 42 to 46 records a key instead of 39.

## Why the first comparisons were worse than 191be65

| Setting, one pair each | Cores, new against old | Cause |
|---|---|---|
| 250 peers at 240x, a cap of 512 | 0.48, 0.23 | Connections stayed open. Only dials lengthen the spacing of visits, so a trickle of uploads caused 300 queries/s against 49. This is read from the pacer's code and the rates |
| 500 peers at 240x, a cap of 128 | 1.08, 0.83 | 147 dials/s against 90. The visits did not fit the connections, and the new daemon failed 5 checks |
| 2,000 peers at 60x, a cap of 512 | 1.65, 0.85 | 412 dials/s against 96, from two defects |

The first defect: during a bulk load, visits carried about 1,500 records each and filled the connections, so the load took 7 simulated hours instead of 3.
The second: priority keys and released keys each had a spacing of their own, which doubled the dials behind a backlog. Both are fixed in the planner, and the load now keeps pace with the old one.
The benchmark is now the third setting. Equal real rates make a small network stand for a large one only if its peers far exceed the cap.

## Where the time goes

A visit that carries a few records, after the changes below: Noise handshake 17%, `connect` and `close` 9%, reads and writes with yamux 16%, the planner 11%,
go-libp2p's swarm and identify 10%, Go's scheduler 8%. No function has over 4%, apart from system calls.
The same visit costs 4.1 ms at 230 a second and at most 2.9 ms at 565 a second, probably because an idle processor has to be woken and starts with cold caches.

The roofline, extrapolated: 430,000 records/s at 200 ns to send and 180 ns to scan (`BenchmarkRepairScan`) is 0.16 cores. The probes' 90 visits/s at a bare
dialer's 2.1 ms add 0.19 cores, and the 230 visits/s that keep uploads within 10 minutes add 0.48.

## Each change by itself

Seven daemons side by side, each probing 600 peers at 100 ms with 25 dials/s. The figures are ms of the process's CPU time per dial, in three rounds. All runs passed.

| Change | Round 1 | 2 | 3 | Mean gain |
|---|---|---|---|---|
| None | 6.37 | 6.86 | 5.18 | |
| Socket reads and writes bypass Go's system call hooks | 5.34 | 5.77 | 4.21 | 17% |
| Identify on every 16th dial | 5.88 | 6.35 | 4.72 | 8% |
| The Noise handshake starts before its acceptance, which also saves a round trip | 6.06 | 6.52 | 4.96 | 5% |
| **Those three** | 4.70 | 5.18 | 3.78 | 26% |
| Small writes coalesced for 1 ms | 6.61 | 7.11 | 5.46 | -4% |
| All four | 4.80 | 5.21 | 3.78 | 25% |

The largest gain is in no Go profile. An ordinary system call wakes the runtime's monitor thread, which is not sampled; `/proc` showed it with 11 to 13% of the process.

Earlier changes, and one that simulated peers hide because they have one address each. Three runs each:

| Change | Benchmark | Before | After |
|---|---|---|---|
| One static Noise key, and no repeated derivation of public keys | `Visit/noise`, ms of CPU | 3.86, 3.88, 3.33 | 2.93, 3.15, 2.74 |
| The addresses of peers that answered their last visit are not decoded | `Reply`, µs for 20 peers with ten addresses | 310, 233, 270 | 26, 34, 32 |
| Sets are combined in one pass, without closures | `Set/Intersect`, ns | 1,844, 3,279, 2,146 | 631, 720, 682 |
| | `Set/Union`, ns | 2,311, 2,543, 2,313 | 888, 766, 853 |
| `FindRun` measures only the subtrees that it skips | `Set/Contains`, ns | 348, 530, 524 | 49, 57, 34 |

An answer also takes the engine's mutex once instead of twice. That was not measured by itself.

For Noise, the other options were to replace the library's global Diffie-Hellman function, which would affect every user in the process,
or to prefer TLS, whose earlier figure was 13% below Noise's. Neither was built. `internal/noisedial` keeps the library's state machine.

What the gains cost: a peer that adds the batch protocol without a failed dial is noticed up to 15 dials later, and one that drops Noise fails one dial.

## Wrong guesses

- **Coalescing yamux's small writes saves a tenth of a visit.** The wake-ups of its timer cost as much as the saved packets. Commit 51de18b has it, and a530491 removes it.
- **Repairs read far more rows than they send,** because a page of 1,024 keys reaches into the gaps of an assignment. Ending each scan at the next gap gave 181 ns a record
  against 176 in `BenchmarkRepairScan`: the neighbours need those rows, and find them in the cache. It was not committed.

## Not built

| Idea | Gain at most, from profiles |
|---|---|
| X25519 from Cloudflare's CIRCL: 0.18 ms a handshake against 0.30 | 3% of a visit, for a new dependency in the handshake |
| One cached query key per bucket | 2 to 3% here, and 7% on a fleet node. Probes would stop asking for random keys within a bucket |
| Handling sockets on a 10 ms tick, to wake less often | Perhaps a quarter of a visit, for a poller of our own and slower visits |
