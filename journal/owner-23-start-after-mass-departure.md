# OWNER-23: a start after a mass departure waits for longer than a short grace

**Found by.** `TestRolesAccountForExternalFaults`, in one of three runs.

**How it showed.** Half of 30 peers and a node were killed together. The node stayed unverified for the rest of an 18 s run.

**Cause.** A minority of the holders is also what an old disk sees in a partition, so the node waits for 30 heartbeats: 45 s at an interval of 66 s, whose grace is 6 s.

**Fix.** Open. A wait of a fraction of that grace would let an old disk through a partition of 2 s, which is OWNER-1. The simulator's test of external faults instead kills the peers once the restarted
node has made a query, with the same faults and assertions. `TestNodeRecoversFromRestartAfterMassDeparture` has both faults at once, and requires only the recovery.

**Cost.** None.

**Test.** The expected failure `TestDepartureTimeoutIsWithinTheGraceOfAShortInterval`.
