# OWNER-23: a start after a mass departure waits for longer than a short grace

**Found by.** `TestRolesAccountForExternalFaults`, in one of three runs.

**How it showed.** Half of 30 peers and a node were killed together. The node stayed unverified for the rest of an 18 s run.

**Cause.** A minority of the holders is also what an old disk sees in a partition, so the node waits for 30 heartbeats: 45 s at an interval of 66 s, whose grace is 6 s.
It waited just as long for holders that had left hours ago.

**Fix.** A partition of the node leaves its holders in the routing tables of their neighbours, and a departure removes them. If the neighbours no longer name any heartbeat peer,
the read is graded like that of a disk without saved holders (`internal/ownership/departure.go`).

**Alternatives**, reasoned about and not built:

- Removing each evicted peer from the holders lets the fifth holder answer for an unreachable fourth, which may be the only one with the latest witness.
  So all must have departed, and the closest remaining holder must answer: it got every publication that any remaining holder got.
- A missing name alone proves nothing. A restarted peer names few others, 20 newcomers fill every reply, and a bootstrap peer need not be in any table.
- A timeout within the grace would let an old disk through a partition of a few seconds, which is OWNER-1.

**Open.** While the replies still name the departed holders, or in a network too small for full replies, a current disk gets the same replies as an old one behind a partition. It waits for the timeout.
The simulator's test of external faults therefore kills the peers once the restarted node has made a query, with the same faults and assertions. `TestNodeRecoversFromRestartAfterMassDeparture` has both faults at once, and requires only the recovery.

**Cost.** An old disk that starts while all heartbeat peers have been down long enough to be evicted everywhere passes at once, not after 5 minutes ([KB9](kb9-old-disks-without-evidence.md)).

**Test.** `TestCurrentDiskDoesNotWaitForEvictedHolders`, and for safety `TestOldDiskWaitsForHoldersThatMayNotHaveDeparted`. The open case is the expected failure `TestDepartureTimeoutIsWithinTheGraceOfAShortInterval`.

**Seen under compression.** A rehearsal of `fleet` at 300x failed P5 and P6 on one of three nodes, which waited for 40 s after an ordinary restart: 4 of its 20 saved holders and none of the 4 heartbeat peers were left.
The time between two lookups of the holders was at least 60 heartbeats, and a heartbeat stays at 6 to 10 s, so the holders were up to 30 simulated hours old.
That bound is now a 22nd of the interval, and at least 6 heartbeats: an hour at 60x as in real time. `TestSavedHoldersFollowTheChurnOfAShortInterval` covers it.
Shortening the heartbeat and the timeout with the interval would also have hidden it, but lets an old disk through a short partition.

**Seen after a long pause.** In [`fleet`](../../design/fleet.md#the-failed-checks), with that bound, a node was paused for 49 simulated hours, ran for 55 s and was killed. It had saved no new holders by then, and none of the 20 old ones answered.
It waited for 317 s, although their neighbours had evicted them long before. By reading, not by a trace: a holder that is farther than every peer of the replies never counts as departed, so it has to answer.
