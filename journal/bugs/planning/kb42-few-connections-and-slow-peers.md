# KB42: too few connections, or slow peers, leave keys unfindable (open)

**Found by** the [promise check](../../design/promise-check.md#open-findings) of the earlier planner, as findings 22, 26 and 43.

**Symptom.** With one connection, 200 peers and an interval of 4 minutes, 25% of the checks fail P2 on the current planner.

**Cause.** The utilization is 10: the visits do not fit the connection. A plain sweep misses the floor too, so no fix is possible within that cap.

The cases with 14 holders in a few runs were not repeated, because their harness is not in the repository. `virtual/slow-peers` and `virtual/low-connection-cap` must pass in CI,
and [KB33](kb33-holders-after-a-heal.md) shows slow peers that break P2.

**Test.** The expected failure `open/one-connection`.
