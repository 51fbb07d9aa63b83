# Dividing urgent repairs among peers

## Problem

With repairs [ordered by risk](repair-priority.md), P2 still failed after bursts of joins and with slow peers ([findings 25 to 27, 31, 32 and 36](promise-check.md)).
Failures were too rare to compare designs: finding 25 took 153 runs to show 3 times. Two things made them traceable:

- a directed scenario, *burst*: ten times, 7 of 45 peers are replaced within 28 min, on a link that needs 8 min for each;
- counting the samples at exactly 15 holders, which are 10 to 100 times as frequent as failures.

The traces showed four causes. Six newcomers all sent the same urgent positions in the same order, so five sixths of that work did not lower the highest risk.
Three departures started 44 transfers on one saturated link, and no peer was left to probe for 14 min. A first load was released in 30 min, while its slow peers needed 28 session-hours.
And once, four newcomers stayed unknown for up to 20 min.

## Steps

All figures are measured in virtual time with the promise check's harness, as shares of the due samples. Keys and peer IDs are random, and runs differ by more than tenfold,
so only large differences mean anything. Each step is on top of the earlier ones.

| Step | Scenario | Failed runs | Below 15 | At 15 |
|---|---|---|---|---|
| Before (`5124221`) | Burst | 1 of 8 | 1.5e-5 | 8.5e-4 |
| | 15% slow peers, 4 sessions | 3 of 8 | 2.2e-5 | 7.1e-4 |
| | Every fill takes 105 min | 4 of 4 | 3.3e-4 | 1.7e-3 |
| 1. Claims | Burst | 1 of 6 | 4.8e-6 | 1.7e-4 |
| | 15% slow peers | 2 of 6 | 1.6e-5 | 1.3e-4 |
| | 105 min | 1 of 6; 5 of 8 after step 7 | 7.5e-7; 2.3e-5 | 2.0e-4; 4.4e-4 |
| 2. A saturated node runs few transfers in each class | Burst | 0 of 13 | 0 | 8.6e-6 |
| 3. Each level of risk doubles a peer's advance in its queue, and a slow newcomer leaves the repair class sooner | 15% slow peers | 1 of 7 | 1.8e-7 | 9.4e-5 |
| 4. Releases are paced while slow peers lack a session | The same | 1 of 6 | 1.0e-5 | 1.6e-4 |
| 5. A bulk load counts toward a slow peer's gap at once | The same | 2 of 14 | 2.1e-5 | 3.2e-4 |
| 6. The condition of step 4 is corrected | The same | 2 of 14 | 8.8e-7 | 7.0e-5 |
| 7. Endangered keys may use every session, releases wait for a long queue, and the pace is a third slower (not run apart) | The same | 0 of 21 | 0 | 4.4e-6 |
| Before step 8 | 11% of 45 peers lose their records each hour | 2 of 8 | 3.9e-5 | 6.8e-4 |
| 8. A probe always asks for its audit's key, and while losses occur no other visit postpones it | The same | 1 of 16 | 1.0e-7 | 2.4e-5 |

A random start for each urgent transfer (`ea113ef`) was not tried again. It spreads the work only on average, and P2 depends on the worst position.
Ending the transfer after each claim was not built, because it costs a dial and a query each minute.

## Finding newcomers

With random probe keys the delay until a newcomer's first visit has an exponential tail. Each row has about 16,000 joins on 200 peers.

| Probe key | Earliest probe after a transfer | Over 5 min | Over 10 min | Visits a peer and interval |
|---|---|---|---|---|
| Random | 0.3 periods | about 7.3% | about 0.7% | 62.5 |
| Random | 0.03 periods | about 5.8% | about 0.55% | 64.4 |
| Least lately named of 4 | 0.3 periods | 5.9% | 0.26% | 62.5 |
| **Least lately named of 4** | **0.03 periods** | 4.1% | 0.12% | 64.4 |

The first two rows are corrected by estimate for joins during a start with only 5 keys. Always taking the least lately named peer was rejected: one that no routing table lists would attract every probe.

## The intake limit

The quantile rule sat on its own threshold at 25% and 40% slow peers, so noise decided. The mean fill time is what sets the number of incomplete holders, and capping each sample
removes the earlier objection that 5% of very slow peers would block ingest. With 40% slow peers, 7 runs stopped at 9,500 to 19,500 keys and none had a sample at 15 holders; before, 4e-4 of the samples did.
With 25%, 0 of 7 runs refused a key, against 1 of 4. These runs include steps 1 to 5, and the limit of 20 min instead of 15.

## Wrong guesses

- **A session is scarce if none is free.** Releases are decided just after a task ends, when one always is. Step 4 therefore did nothing until step 6.
- **Each claim makes progress.** With the remaining positions rounded to cells on every call, two parts of one cell were claimed in turn without end. One more run of step 2 hung in this way. They are now rounded once.
- **Earlier probes are nearly free.** At 40,000 keys/s they took dials from the load, and the p99 from provide to findable rose from 6.7 to 8.0 min. A visit for new keys keeps the longer delay.
- **Without a pending release, every missing position is a repair.** The queue limit of step 7 let releases time out while 100 peers were still queued for new keys. Their visits then changed class, found no room and sent nothing (finding 40). A queued peer now keeps its class.
- **A late release means that the window is too large.** When visits are the limit, a smaller window only needs more of them. On two sessions at a 4 min interval it stayed at its floor, and keys had no holder after 27 h (finding 41). Lateness without any prolonged transfer now counts only by the time spent on records, and the same keys are findable in 2 to 3 h.
- **A transfer without a claim may go on while its position is the riskiest.** Four slow peers that started together then stayed in lockstep for 48 min. Claims also began at the upper end, to avoid such transfers, and so served the newest keys of a bulk load before the due ones (finding 42). Both rules are gone.
- **Finding the closest peers is cheap.** It sorted an enclosing prefix, which beside an unreachable eighth of 60,000 peers holds 7,500. With four draws a probe, `virtual/faulty-peers` spent two thirds of its time there. It now descends the sorted positions.

## Commits of the published runs

These are the commits of the first two tables of [the earlier runs](fleet.md). The other cells are [older](repair-priority.md#commits-of-the-published-runs).

| Commit | Runs |
|---|---|
| `c1b90a1` | `virtual/churn`, `virtual/latency-idle` |
| `9bff012` | `virtual/pause`, `virtual/resize`, `virtual/crashes` |
| `2482fdd` | `churn`, `pause`, `faulty-peers` and `overload` on sockets, on 6 cores; 75% and 90% hourly churn |
| `0418034` | `virtual/latency-burst`, `virtual/faulty-peers`, `virtual/overload` |
| `8b694ac` | `virtual/crashes` |
| `a2484f1` | `resize` on sockets |
| `e00898e` | `crashes` on sockets |

Shortly before `ca946a5`, `virtual/fleet-heal` passed 6 of 6 seeds, including the one that had failed, and `virtual/fleet-node` 2 of 2.

`resize` passed narrowly. The halving took 7 min, and the last key was findable 125 min after its start, against 66 in the previous run. Other processes took about 2.5 of the 8 cores in one sample.
Whether they or a change in the planner caused the difference was not isolated.

Recovery from the pause took longer again: 156 min against 120 on sockets, with two cores fewer, and 48 against 36 in virtual time. The limit is 24 h. Expired keys are released like a bulk load, so its pacing is a possible cause; that was not isolated.

## Renewals that did not yield

After a clock step of 50 h on a saturated link, 20 to 70 renewals kept running beside the repairs for over an hour in 3 of 15 traced runs ([finding 55](promise-check.md)). There were two causes.

- A query that spanned the step entered the average latency as 50 h, and the review period derives from that average. A sample now counts for at most 16 times the average, or 16 s.
- 128 transfers that start together acknowledge their first window together. The peak rate then read 108 records/s on a link of 16, and 27 fast peers were marked slow. That class does not yield.
  A renewal now leaves it once it takes half of a fair share on a saturated node. Raising the threshold for slowness was not built, because the error in the peak grows with the number of transfers.

With both changes, 0 of 20 runs show the pattern. They were not measured separately.
