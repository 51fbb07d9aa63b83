# KB30: no run with 14 nodes has passed

**Found by** the [fleet runs](../../design/fleet.md) and [the reference fleet](../../design/reference-fleet.md).

**Symptom.** `reference-fleet` failed 2 of 1.4 million checks of P2, and its first half 2 of 986,000 with a later build. In `fleet`, an earlier scheduler failed 247 of 4.4 million.

**Cause.** During a first announcement, a node with few visits sent no probes for hours, and left its keys at 19 holders. [Few visits](../../design/few-visits.md) has the trace.

**Fix.** Probes have their own share of the visits, and keys get all holders behind a long backlog. That is not verified at this size. `reference-fleet` needs about 180 core-hours on 33 machines, and `fleet` about 500 on 140.

**Tests.** `virtual/probes-during-load` and `TestLongBacklogLeavesKeysAt19HoldersOnlyIfVisitsAllowFrequentProbes`.
