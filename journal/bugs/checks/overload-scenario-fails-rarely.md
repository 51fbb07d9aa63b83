# `ci/overload` fails P2 rarely

Open. The scenario failed in one run of CI, with no steal time and a simulator lag of 0.1 graces. A key that was saved 8 minutes into the flood had 14 holders in one snapshot, 3 hours later.
Three of the peers that lacked it were initial ones, and three were newcomers. The node's utilization peaked at 4, and the oracle classed the violation as `overload`.

That fits [PLAN-71](../../design/few-visits.md#seed-3405): the lane drops a key soon after its release, and the key has no repair until the ordinary transfers deliver it. The run was not traced.

Two changes were tried on the scenario's first 10 hours, 15 runs at once on 2 cores each. The simulator then lagged by 0.3 graces or more, so the runs are harsher than CI's.

| Build | Runs | Runs with a key under 15 holders |
|---|---|---|
| Unchanged | 16 | 0 |
| The least release window is at most half an hour of the link | 14 | 1 |
| Unchanged, half of the time on the same cores as the next row | 45 | 4 |
| The lane keeps a key until all closest peers have it by the ledger | 45 | 16 |

Neither change showed a gain, and the last two rows disturbed each other. A comparison with 0.3.0 was lost to a stall of the host. Neither the node nor the scenario was changed.
