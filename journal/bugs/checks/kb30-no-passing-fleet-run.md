# KB30: no run with 14 nodes has passed

**Found by** the [fleet runs](../../design/fleet.md) and [the reference fleet](../../design/reference-fleet.md).

**Symptom.** `reference-fleet` failed 2 of 1.4 million checks of P2, and its first half 2 of 986,000 with a later build. `fleet` [failed 4 of 3.1 million](../../design/fleet.md#the-failed-checks) with the probes' share, and without the further holders.

**Cause.** During a first announcement, a node with few visits sent no probes for hours, and left its keys at 19 holders. [Few visits](../../design/few-visits.md) has the trace.

**Fix.** Probes have their own share of the visits, and keys get all holders behind a long backlog. The first is verified at this size, and the second is not. Neither helps a node whose CPU allows fewer visits than its probes need. `reference-fleet` needs about 180 core-hours on 33 machines, and `fleet` about 365 on 46.

**Tests.** `virtual/probes-during-load` and `TestLongBacklogLeavesKeysAt19HoldersOnlyIfVisitsAllowFrequentProbes`.
