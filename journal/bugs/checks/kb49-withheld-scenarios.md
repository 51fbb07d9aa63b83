# KB32, KB49, KB55, KB56: scenarios were deleted or resized after they failed, and CI ran no failing seed

**Found by.** A review (by a model) of the project's history.

**How it showed.** `costly-probes` was deleted because it failed. `steady-state` and `priority-flood` were resized. The known failing seeds ran nowhere.

**Cause.** The suite could only pass or fail a run, so a scenario of an open bug could not stay in CI.

**Fix.** `suite --expect-failure NAME=PATTERN`. The three scenarios are back with their original content, two under new names, because measurements refer to the resized ones.
Virtual runs differ in their goroutines' order, so an expected failure counts as fixed only after three passes in a row.

| Case | Runs | Result | CPU-seconds | In CI |
|---|---|---|---|---|
| `costly-probes`; seed 249 | 10; 11 | All pass | 4 each | Must pass |
| `priority-flood-hidden-link` | 3 | All pass | 50 | Must pass |
| `steady-state-low-cap` | 0 | It needs idle cores for 8 minutes, and there were none | | No, like every benchmark |
| Seeds 1298; 4837; 10790 | 7 each | 1 of P6; 579 of P2; 410 to 767 of the floor | 4; 1; 17 | 4837 is an expected failure; see below |
| Seeds 2433; 10536 | 5 each | 10 to 22, and 4, of the floor | 19 each | No: see below |
| Seed 10589 | 3 | 35 of P6 | 60 | Must pass since [KB10](../api/kb10-stats-under-extreme-overload.md) was fixed |
| Seeds 1870; 3405 | 4 each | Unadjusted gap of 3.9 to 4.2, and 2.3, points | 7; 20 | Expected failures |
| Seed 10923 | 5 | 3 fail with 1 of P6 | 17 | No: its verdict varies |

After later changes to the planner, seed 1298 failed 3 of 8 runs, 10790 1 of 4, and 2433 none of 7, while 10536 failed all 5. The first two no longer have a stable verdict.
Seed 2433 was intermittent before, and its cause was never traced, so seven passes do not show a fix. The three left CI. [KB11](../api/kb10-stats-under-extreme-overload.md) has the fix for 1298 and 10923, and [KB31](../planning/kb31-floor-missed-in-some-runs.md) is open.
Seed 10536 followed them: it missed the floor by one key in two checks before [PLAN-45](../planning/plan-45-server-crash-loses-last-records.md), and passed 9 of 9 runs after it. That did not fix its cause: it then missed the floor in 1 of 21 runs.

Seed 249 is KB32. Its misses of the floor ended with a [change to admission](../../design/floor.md#result) before commit 8a274e8.

**Cost.** About 190 CPU-seconds of CI.

**Test.** `TestExpectedFailureMustFailAsNamed`, and `make test-virtual-known`.
