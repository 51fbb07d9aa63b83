# KB12: with scarce dials the coverage is far too low (open)

**Found by** the estimate's author (a model), in generated scenarios.

**Symptom.** On 100 peers with 2% hourly churn and 4 dials a peer, every key was findable from hour 8 to 30. `estimated_coverage` read 0 to 0.89, or unknown.

**Cause.** The estimate is [a lower bound](../../design/coverage-estimate.md) that allows for every departure since a peer's last visit, and visits are hours apart.

**Attempt.** The largest understatement in 48 hours of the planner's model, with 100 peers and 4 dials a peer. Each row includes the changes above it.

| Estimate | No churn | 2% an hour | 5% an hour |
|---|---|---|---|
| As it is | 0.44 | 1.00 | 1.00 |
| The mean in place of the bound | 0.19 | 0.90 | 0.95 |
| No assumed churn before any is measured | 0 | 0.90 | 0.95 |
| Half of the unseen churn, because spares replace departed holders | 0 | 0.33 | 0.57 |

The last version still misses the test's 0.25, and it overstates: seeds 1808 and 2310 had 3 and 10 violations of P6, and none without it. It was withdrawn.

With [separate departures and arrivals, and the 21st holder](../../design/link-measurement.md), the test reads 0.15 to 0.27 while the assumed churn of 5% lasts, and 0.72 to 0.94 after that.

**Partial fix.** Newcomers were counted from each holder's last visit, although any reply that names the holder names them too. Counting from that reply gives 0.33 to 0.58 while the assumed churn lasts,
0.88 to 0.95 in the next 90 minutes, and 0.99 or more after that. The mean understatement fell from 0.36 to 0.15 in `open/scarce-dials-churn`, and from 0.18 to 0.045 in `regional-trickle`.
In 17 generated seeds, the two above among them, the estimate was too high for at most 30 minutes, where P6 allows 120. Without the assumed loss of records the first hours would read 0.56 to 0.91, but seed 1808 needed it.

**Test.** The expected failure `TestCoverageIsNotFarBelowTheFindableShareWithScarceDials`. It ran on the simulator, whose runs vary, and now runs on the planner's deterministic model, with the same limits. Its largest error is 0.52.
