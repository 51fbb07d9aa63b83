# Why a seeded virtual run varies

## Problem

CI had 3 defects in 156 virtual runs, and two local runs of the same commit had none. Its log kept one of the three.

## Sources

Peer IDs, keys, churn and the planner's random numbers are seeded, and a run has one thread. No real time reaches a verdict. What remains is the order of goroutines within one virtual instant:

- The runtime chooses at random among timers of one instant and among the ready cases of a `select`, and it randomizes maps. No seed sets that.
- It preempts a goroutine after 10 ms of *real* time, also if the thread was not running. CI ran the suite at idle priority beside the other steps, so it preempted far more often than a local run.

40 virtual minutes of 45 peers on a slow link, 12 runs each:

| Conditions | Different results | Runs with the commonest |
|---|---|---|
| Normal priority | 2 | 11 |
| `nice -n 12` on busy cores | 6 | 5 |
| `runtime.Gosched` at random in the planner's lock clock (1 in 100) and the node's gate (1 in 50) | 8 | 5 |

So repeats on an idle machine take the same path through a run's first minutes, and prove little: the first seven link samples were equal in 120 of 120 runs. That is where [the collapse](../bugs/planning/stream-limit-above-the-peer-count.md) began.

## Options

| Option | Result |
|---|---|
| An exactly repeatable run | Needs a patched runtime, or a product without goroutines. Not built |
| **Cores of its own for the suite in CI** | CI then has the conditions of a local run |
| **Search with random yields** | The two yields above, at 1 in 20 and 1 in 10, as a `go build -overlay`. They vary a run as starvation does, at no cost in time. They are not in the simulator, whose runs should vary as little as possible |
| **Print each run's smallest margin** | Shows the next failure before it occurs |

## The other two defects

Their names are lost. Random yields found [a livelock](../bugs/planning/assessment-above-the-cost-of-an-event.md) and one failure, of `latency-idle`. These scenarios varied most against their bounds:

| Scenario | Runs with random yields | Bound | Since |
|---|---|---|---|
| `latency-idle`, the slowest of 166 keys | Over 3 s in 4 of 8, and in one of them so was the second, which fails. The holders of a key waited for a candidate that a reply had just named | 3 s for the second slowest | Peers that have records get a few priority keys without that wait: at most 1.7 s in 6 |
| `record-cost-transient`, records a key | 35.5 in four runs. One without yields had just over 36. All peers of the first discovery mature at 8 h, and a departure before the next survey counted as one of 0 mature peers. In 2 of 3 traced runs that hid the transient churn until hour 38 | 36 | A mature departure counts as one of at least half of the peers |
| `churn-above-the-link`, unfindable share of the whole run | 0.0002 to 0.006 in 5. The node's link is full, so a few percent of its use decide how many new keys the floor forces at 16 h. CI had one `overload` run fewer than the local runs, which fits | 0.015 in the second half | With the later order of repairs, under 0.0002 |
| `gateway-old-servers`, share with an address | 0.927 to 0.944 in 10: the sampling error of 880 lookups | 0.92 | Four times the lookups: 0.942 to 0.948 in 6 |

`small-network` is still close. Several peers join within minutes at 28.6 h, each needs 9 minutes of the link, and 4 of 13 runs had keys at exactly 15 holders. None had 14.

## The cost of a run

The profile of 14 scenarios is flat. These changes keep every result:

| Change | Share of the profile before |
|---|---|
| An in-memory file system that copies files at each sync only if its node is killed | 3.6% |
| `Set.FindNext` and `Range.Set` without repeated passes and closures | 5.1% |
| The size estimate keeps its window sorted | 2.0% |
| One lock and no allocation for the oracle's reads of a peer | 3%; 10% with 45 peers |

Together they saved 9 and 12% on two generated scenarios, and `GOGC=400` a further 8 and 14%, for 80 to 110 MB more memory. One run each, side by side.
What stands in the way: checkpoints (14%, half of it JSON), the planner's set operations (8%) and the growth of each visit's stack (4%).
