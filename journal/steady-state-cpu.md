# The steady state's CPU time

At commit 191be65, a node with 350 million keys on 60,000 peers at 2x used 1.3 cores for 430,000 records/s. The goal was half
of that. **It is not shown to be met.** Two components got cheaper, and the only whole-daemon comparison got worse.
All figures are measured on a shared 8-core machine at a load average of 8 to 140, so only CPU time counts, and only within a pair.

## Where the time goes

A 15 s profile of 191be65 on 500 peers at 240x, starved of CPU and still in its first announcement: Noise handshake 21%, planner 17%
(set operations 9%), scans 12%, dials 8%, yamux 10%, senders 6%, other libp2p code 6%, identify 5%, checkpoints 0.5%.

The roofline, extrapolated: 430,000 records/s at 200 ns to send and at most 280 ns to scan is 0.2 cores. 250 visits/s at a bare
dialer's 2.1 ms is 0.5 cores. Half of 1.3 cores therefore needs fewer dials as well as cheaper ones.

## Each change by itself

Three alternating runs each.

| Change | Benchmark | Before | After |
|---|---|---|---|
| One static Noise key, and no repeated derivation of public keys | `Visit/noise`, ms of CPU | 3.86, 3.88, 3.33 | 2.93, 3.15, 2.74 |
| Sets are combined in one pass, without closures | `Set/Intersect`, ns | 1,844, 3,279, 2,146 | 631, 720, 682 |
| | `Set/Union`, ns | 2,311, 2,543, 2,313 | 888, 766, 853 |
| `FindRun` measures only the subtrees that it skips | `Set/Contains`, ns | 348, 530, 524 | 49, 57, 34 |

In the profile of `reduced/real-time`, `Set.combine` fell from 14% to 7.6% of the process, one run each.

For Noise, the other options were to replace the library's global Diffie-Hellman function, which would affect every user in the process,
or to prefer TLS, whose earlier figure was 13% below Noise's. Neither was built. `internal/noisedial` keeps the library's state machine.

## The whole daemon, and a wrong guess

`steady-state` at half size (250 peers, 1.45 million keys, a cap of 512 connections), hours 22 to 30, one pair side by side. Both passed.

| | Cores | Records per key | Dials per peer | Queries/s |
|---|---|---|---|---|
| 191be65 | 0.23 | 47.5 | 47 | 49 |
| The new scheduler with both changes | 0.48 | 37.8 | 7.7 | 300 |

The guess was that equal real rates make a small network stand for a large one. They do not while the cap exceeds the peer count:
connections stay open, so few visits dial, and the pair says nothing about handshakes. In a later profile of the new daemon in that
setting, Go's scheduler and monitor thread took 32%, the senders 17%, yamux 18%, the planner 10% and handshakes 0.2%, which suggests many
small exchanges. The scenario now has a cap of 128. The comparison has not been repeated with it.

## Not tried

- Coalescing yamux's small writes, about a tenth of a visit.
- Skipping identify for a known peer, about 8% of a visit. go-libp2p's host has no option for it.
- Caching query keys: each visit seeks in the tables, 6.5% of a fleet node's CPU time.
- Sharing the scans of repairs, and shortening the holds of the engine's mutex.
