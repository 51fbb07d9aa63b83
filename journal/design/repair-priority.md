# Repairing the most endangered keys first

## Problem

After the [release window](release-window.md), P2 still failed wherever a repair took minutes: near the capacity, with slow peers, with
one or two sessions ([findings 19 and 22 to 27](promise-check.md)), and in the [fleet](fleet.md) after a partition healed. The planner saw
nothing of a transfer until it ended. It could not tell how far one had come, did not know which keys were close
to 14 holders, and judged a peer's speed by elapsed time alone. Every newcomer was filled in keyspace order, so concurrent newcomers
all lacked the same keys.

All figures are measured in virtual time, with the promise check's harness unless a scenario is named. Its keys and peer IDs are random.

## Options

| Option | Outcome |
|---|---|
| A priority queue of records, paced just below the measured throughput | Not built: an error in that estimate costs throughput all the time |
| End every transfer after a minute and plan again | Not built: streams would grow with keys, against P4 |
| Start each newcomer at its own position | Not built. By calculation it halves the mean number of missing holders at the worst key, but cannot react to a later join |
| Let a preempted transfer drain its buffers | Not built: a slow peer needs minutes for that. Cancelling at an acknowledgement loses only the flight |
| **Report progress each minute, and preempt only under contention** | Kept. It replaced the sweep's slow start and its separate preemption rule |

## Steps

| Step | Result |
|---|---|
| Before (`72cc6c8`) | 32 of 290 runs of the hardest variants fail. `virtual/fleet-heal` fails 5 of 5 seeds, with as few as 10 holders |
| 1. Progress reports, risk order, shares less the running repairs, sparse releases, the intake limit | 14 of 268 fail. `virtual/fleet-heal` passes 3 of 3, with 15 holders |
| 2. Slow only below a fair share; coarse gaps; classes share time; a shorter wait for answers with few sessions | Catch-up on 45 peers: 0 of 18 fail, against 2 of 33 after step 1 and 2 of 9 before it. One session: 0 of 12 |
| 3. Urgent from a risk of 2, not 3 | Skewed keys at 1 s a record: 1 of 6 fail, against 4 of 6 |
| 4. Riskier transfers are charged less session time | Two sessions with slow peers: a median of 900 unfindable samples of new keys, against 2,000 |
| 5. A larger reserve in small networks | 45 peers filled to the capacity: 0 of 24 fail. One of three had failed after step 4, and 7 of 16 before step 1 |
| 6. A newcomer's fill is limited to 15 min, not 30 | At 30 min, 2 of 24 runs at the limit had failed, for about 1e-6 of the samples |
| 7. The peak throughput halves in 8 min instead of 2 h, and bounds the window | A link that falls to a hundredth: 0 of 9 fail, against 3 of 6 |
| 8. The reserve of step 5 doubles, but applies only once peers keep joining | A week at capacity on 25 and 45 peers under `MaxBandwidth`: 0 of 6 fail, against 2 of 4 |
| 9. Renewals that only yield are no backlog | False refusals with 800 slow peers: 0 of 4 runs, against 3 of 3 |
| 10. One fast transfer raises the peak throughput | False throughput refusals with a quarter of the peers slow: 0 of 3, against 4 of 4 |
| 11. Slow peers use idle sessions; overdue repairs refuse keys | 40% slow peers: 15,000 to 21,000 keys accepted instead of 65,000, and at most 30 unfindable samples |
| 12. Substitutes do not count toward the risk | 15% slow peers on 4 to 8 sessions: 2 of 15 fail, against 5 of 9 |

Steps 1, 2 and 11 each hold several changes, which were not run apart.

## Wrong guesses

- **A long transfer means a slow peer.** On a saturated link, 43 of 45 peers were classed as slow. That class does not yield, and a third of
  them got substitutes, which added repairs. The node stayed in that state for hours.
- **Exact gaps are cheap.** A partly sent assignment is a tree 32 levels deep, and each report rescheduled every neighbour. One run took 156 s
  instead of 14 s. Gaps now have 256 cells, and a queued peer's risk is corrected only when it comes first.
- **Retries should yield to late probes.** Halving their share cut the probes' delay from 30 to 13 min, but retries are what finds the healed
  peers. `virtual/fleet-heal` at twice its size failed 1 of 5 seeds with that rule and 0 of 5 without.
- **A segment is sparse if it is small against the window.** In `virtual/fleet-node` that released 400,000 keys at once, and 2 of 3 seeds failed.
  A segment must now also be small against the backlog, and counts toward the limit on pending releases. 6 of 6 seeds pass.
- **Every transport acknowledges within a review period.** Under `--max-bandwidth` the stock sender asked only once per RPC timeout. At a 4 min
  interval that is 55 review periods, so 30 renewals all seemed slow. It now also asks once per review period.

## The intake limit

A newcomer displaces a holder at once. At 5% hourly churn, one peer an hour joins a key's 20 closest, so a fill of *T* hours leaves *T* of
them incomplete on average. No order of sending keeps P2 at *T* = 1.9: the best here had 2,007 unfindable samples of 12 million, against 46,345
before. Admission has to prevent it.

A false refusal blocks a healthy node. The limit therefore rests on at least 8 newcomers that began 5 min apart, so a mass
join counts once. It expires after half an interval, rises when measured churn is below half of the reference, and allows at least 30 s of real time.

The first version took the median of finished fills. The promise check showed three holes: fast newcomers displaced the slow ones still in progress,
fills under a minute counted as unlimited, and a restart forgot the limit. Samples are now chosen at the start, taken from 1 s on, and checkpointed.
With 40% slow peers, noise then lifted the limit often enough to admit 29,000 keys where it allowed 2,150, so a reached limit needs less evidence to stay.

A slow minority is invisible to any quantile. Two measures for it were rejected by calculation:

- The mean fill time, or the mean gap. 5% of very slow peers would block ingest for good, although the risk order sends them the few keys that depend on them.
- The share of peers marked slow. A small transfer clears that mark.

The overdue measure reacts only once keys are near the quorum, so it bounds the damage and does not prevent all of it.

## Tried last, and not kept

Peers that lack the same urgent positions send them in the same order, so one position gains several holders before the next gains any. `ea113ef` starts each
at a random one. With 15% slow peers on 4 and 6 sessions, 7 of 24 runs failed against 7 of 16. With 40% slow peers, 0 of 5 failed against 4 of 16.
`virtual/fleet-heal` passed 8 of 8 seeds against 15 of 16. All three point the same way and none is significant, so it was reverted. [Claims](claims.md) later solved this, and replaced the intake limit's quantile by a mean.

## Commits of the published runs

The first table of [the earlier runs](fleet.md) and the capacity were measured at `906cd8f`, except `virtual/overload` (`b268aac`) and `sweep` on sockets.
Three recoveries on sockets took longer than before these changes, in one run each and on other machines: after a pause 120 min against 84, after a
resize 66 against 35, and the fleet's paused node 13.2 h against 6.2. In virtual time the first two did not. The cause was not isolated; new keys and
renewals now yield more to repair.

The comparison with upstream did not change. In three alternating pairs at `39f2f51`, keysweep took 29.4, 24.5 and 25.8 s on 14.2, 12.5 and 12.9 CPU-s.
The corrected `SweepingProvider` took 165, 165 and 172 s on 326, 324 and 337 CPU-s. Every sampled key had 20 holders.
