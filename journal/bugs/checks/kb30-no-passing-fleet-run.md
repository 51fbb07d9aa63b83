# KB30: no run with 14 nodes has passed

**Found by** the [fleet runs](../../design/fleet.md) and [the reference fleet](../../design/reference-fleet.md).

**Symptom.** The latest `reference-fleet` [failed 21 of 1.6 million checks](../../design/reference-fleet.md#why-p2-failed) of P2 after a partition. In the latest `fleet`, [one node collapsed](../../design/fleet.md#the-third-attempt) after a burst. Earlier runs of both failed a few checks in the first announcement.

**Cause.** During a first announcement, a node with few visits sent no probes for hours, and left its keys at 19 holders. [Few visits](../../design/few-visits.md) has the trace.

**Fix.** Probes have their own share of the visits, and keys get all holders behind a long backlog. With both, no check failed in the first announcement of either scenario. Neither helps a node whose CPU allows fewer visits than its probes need. `reference-fleet` needs about 180 core-hours on 33 machines, and `fleet` about 365 on 46.

**Tests.** `virtual/probes-during-load` and `TestLongBacklogLeavesKeysAt19HoldersOnlyIfVisitsAllowFrequentProbes`.
