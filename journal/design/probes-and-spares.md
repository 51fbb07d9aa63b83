# Spare replicas against probe rate

## Problem

A key is lost when too many of its holders leave, or are displaced, before the node notices. More spares and more probes both
help. The budgets per interval at 5% hourly churn are 50 records a key and 70 dials a peer.

## Options

Both are one constant in `internal/planner`: `HolderCount` and `referenceProbeCount`. Measured with `virtual/churn` at 5,000 peers,
40,000 keys and 9,878 sampled, for three intervals, one run each. No run had a key that was not findable in 3.2 million checks.

| Spares | Probes per interval | Records per key | Dials per peer | Fewest holders | Keys with 19, 18, 17 holders at the end |
|---|---|---|---|---|---|
| 0 | 46 | 47.0 | 58.9 | 16 | 617, 24, 5 |
| 0 | 64 | 47.2 | 77.0 | 15 | 459, 0, 0 |
| **1** | **46** | 49.2 | 59.0 | 16 | 253, 8, 0 |
| 2 | 23 | 50.8 | 35.8 | 16 | 579, 32, 31 |

One spare costs 5% more records, and leaves fewer keys short of 20 holders than 31% more dials do. Two spares with half the probes
break the record budget and have the worst tail, because a spare does not help against a newcomer that the node has not seen. The
"fewest holders" column is one extreme of a correlated sample, and does not separate the options.

## Following churn

Probe deadlines are readings of a clock whose speed is the probe rate, so a new rate applies to all queued probes at once. Slow
probes reveal departures late and so understate churn that has just begun. Below 5% an hour the rate therefore falls only with the
cube root of the churn.

**Wrong at first:** departed peers were retried until they were forgotten, which used the whole retry budget: 10,900 of 63,200 dials
failed per interval on 1,000 peers. Retries now stop after four failures unless replies still name the peer, and make up 9% of the
dials. Dials to the peers that a false-routing peer invents were first outside the budget, and took the share to 20.6%.
