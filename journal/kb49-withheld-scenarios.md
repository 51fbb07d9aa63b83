# KB49, KB55, KB56: scenarios were deleted or resized after they failed, and CI ran no failing seed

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
| Seeds 1298; 4837; 10790 | 7 each | 1 of P6; 579 of P2; 410 to 767 of the floor | 4; 1; 17 | Expected failures |
| Seeds 2433; 10536 | 5 each | 10 to 22, and 4, of the floor | 19 each | Expected failures |
| Seed 10589 | 3 | 35 of P6 | 60 | Expected failure |
| Seeds 1870; 3405 | 4 each | Unadjusted gap of 3.9 to 4.2, and 2.3, points | 7; 20 | Expected failures |
| Seed 10923 | 5 | 3 fail with 1 of P6 | 17 | No: its verdict varies |

**Cost.** About 210 CPU-seconds of CI.

**Test.** `TestExpectedFailureMustFailAsNamed`, and `make test-virtual-known`.
