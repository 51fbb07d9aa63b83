# The real pool and senders in virtual time

## Problem

`internal/sim/swarm/memory` was a second copy of the pool and the stock sender, so scenarios could not see their defects. The rule was to
replace it unless scenarios become over three times slower.

## What was built

Commit e9ff229 ran `wire.Network` on an in-memory host with pipes. 5b2a8dc withdrew it, and 42e918e restored it and deleted the copy.

CPU seconds, one run each, on a busy machine:

| Scenario | Copy | Real | Ratio |
|---|---|---|---|
| `virtual/small` | 1.2 | 2.9 | 2.4 |
| `reduced/sweep` | 27 | 60 | 2.2 |
| `virtual/dropping-peers` | 12 | 18 | 1.5 |
| `virtual/fewest-dials` (mean of four) | 36 | 53 | 1.5 |
| `virtual/staggered-return` | 12 | 14 | 1.2 |
| Generated seeds 1 to 24 | 362 | 435 | 1.2 |

Speed is therefore no reason to keep the copy.

## Why it was withdrawn at first

With the real senders 47 of 52 committed scenarios passed; the eight with many peers and `small-network` were not run. Four of the
five failures also occurred on the copy at that time. The fifth does not: `fewest-dials` had 16 checks at 14 holders in 2 of 5 runs,
against none in 5 runs on the copy. They are in the class of chance, at a utilization of 0.796 that leaves no margin.
The generated seeds showed no defect on either.

What the copy hid:

- The real sender starts with a window of 128 records, and a peer that becomes slow costs it one RPC timeout. The copy knows each peer's speed.
- Under `MaxBandwidth` the real network lowers its session limit. In `reduced/overload` the copy used 512 connections and violated P2 and the floor; the real one used at most 64 and violated neither. Both violated P5.
- The copy does not free a batch peer's quota. No scenario can set a quota, and none reaches the default.

A wrong guess: the first in-memory host counted identify against the dial timeout, which made 12 of 5,000 slow peers undialable and failed `reduced/sweep`.

## The second attempt

c027f44 staggered the probes that the visit budget paces. On top of 21864cd, which includes it, the unchanged host passed all 89 runs of `make test-virtual`,
and 20 of 20 runs each of `fewest-dials`, `low-dial-rate`, `ip-limits`, `ip-limits-low-cap`, `low-connection-cap` and `slow-link`.
None of the latter's 33.6 million checks was at 15 holders or fewer.

## The cost of a run

On 8 cores the two suites took 8 min 56 s and 7 min 57 s, and 4,318 CPU-seconds. The second waited 481 s for `node-faults` alone, so they now run side by side.

Profiles have no dominant part. Shares of CPU time, of which the runtime's overlap the others:

| Part | `node-faults` at 1,000 peers, first 100 s | `churn` at 60,000 peers, first 200 s |
|---|---|---|
| The engine's events, with the planner | 28% | 33% |
| The real senders | 18% | 15% |
| The simulated peers' handlers | 13% | 11% |
| Allocation | 11% | 10% |

Most of a run is thus the product's own code. Two settings of the collector were tried, and neither was kept:

| Setting | Scenario | CPU seconds before | After | Verdict |
|---|---|---|---|---|
| `GOGC=400` | `churn` at 1,000 peers | 59.8 | 54.7 | Allows 2.5 times the heap, and 60,000 peers already take 1.9 GB after three minutes |
| A ballast of 256 MiB | `gateway-old-servers` | 11.5, 11.5, 11.5 | 11.6, 11.6, 11.8 | No gain |

Not tried: reusing the goroutines of visits. Growing their stacks takes 6 to 10% of the smaller runs.
