# OWNER-23: a start after a mass departure waits for longer than a short grace

**Found by.** `TestRolesAccountForExternalFaults`, in one of three runs.

**How it showed.** Half of 30 peers and a node were killed together. The node stayed unverified for the rest of an 18 s run.

**Cause.** A minority of the holders is also what an old disk sees in a partition, so the node waits for 30 heartbeats: 45 s at an interval of 66 s, whose grace is 6 s.
It waited just as long for holders that had left hours ago.

**Fix.** A partition of the node leaves its holders in the routing tables of their neighbours, and a departure removes them. If the neighbours no longer name any heartbeat peer,
the read is graded like that of a disk without saved holders (`internal/replication/ownership/departure.go`).

**Alternatives**, reasoned about and not built:

- Removing each evicted peer from the holders lets the fifth holder answer for an unreachable fourth, which may be the only one with the latest witness.
  So all must have departed, and the closest remaining holder must answer: it got every publication that any remaining holder got.
- A missing name alone proves nothing. A restarted peer names few others, 20 newcomers fill every reply, and a bootstrap peer need not be in any table.
- A timeout within the grace would let an old disk through a partition of a few seconds, which is OWNER-1. That holds only for intervals of minutes, and was [reconsidered](#the-timeout-follows-the-interval).

**Limit.** While the replies still name the departed holders, or in a network too small for full replies, a current disk gets the same replies as an old one behind a partition. It waits for the timeout.
The simulator's test of external faults therefore kills the peers once the restarted node has made a query, with the same faults and assertions. `TestNodeRecoversFromRestartAfterMassDeparture` has both faults at once, and requires only the recovery.

**Cost.** An old disk that starts while all heartbeat peers have been down long enough to be evicted everywhere passes at once, not after 5 minutes ([KB9](kb9-old-disks-without-evidence.md)).

**Test.** `TestCurrentDiskDoesNotWaitForEvictedHolders`, and for safety `TestOldDiskWaitsForHoldersThatMayNotHaveDeparted`.

**Seen under compression.** A rehearsal of `fleet` at 300x failed P5 and P6 on one of three nodes, which waited for 40 s after an ordinary restart: 4 of its 20 saved holders and none of the 4 heartbeat peers were left.
The time between two lookups of the holders was at least 60 heartbeats, and a heartbeat stays at 6 to 10 s, so the holders were up to 30 simulated hours old.
That bound is now a 22nd of the interval, and at least 6 heartbeats: an hour at 60x as in real time. `TestSavedHoldersFollowTheChurnOfAShortInterval` covers it.
Shortening the heartbeat and the timeout with the interval would also have hidden it, but lets an old disk through a short partition.

**Seen after a long pause.** In [`fleet`](../../design/fleet.md#the-failed-checks), with that bound, a node was paused for 49 simulated hours, ran for 55 s and was killed. It had saved no new holders by then, and none of the 20 old ones answered.
It waited for 317 s, although their neighbours had evicted them long before. A unit test with the same steps showed the same wait, from two causes:

- The replies for the witness's key say nothing about a holder that is farther than every peer in them. It never counted as departed, so it had to answer. After a turnover of all 20 holders, the last one is that far about half of the time.
- The lookup did not query such a holder once the node knew 20 closer peers. It then neither failed nor answered. This was also a defect of safety: after the timeout an old disk passed, although a reachable holder had a later witness.

## Distant holders

**Fix.** If no heartbeat peer answers, the read queries every saved holder. For each one that the replies do not cover, it runs a lookup of that holder's own ID, and applies the same test of eviction to its replies.
That lookup needs a majority of its own 20 closest peers. The result counts only if one of the 4 closest named peers has returned a witness, as it does after the paused node has published again.

Counting every distant holder that fails as departed would need no lookup. It was rejected, because 20 newcomers and a partition of the holders would then let an old disk through at once. A safety test fails with it.

**Why it is safe.** An old disk must not pass while a reachable holder has a later witness, nor at once while an unreachable one may have it.

1. A witness that is ahead of the disk makes the node stale whatever the grade of the read. The read now reaches a superset of the peers that it reached before.
2. The evidence for a departure is the same for a distant holder as for a close one: it fails, and most of its neighbours, asked for a key near it, skip it in a full reply. A partition of the reader alone does not produce that.
3. Peers far from the holder may never have known it. Their replies do not count, because a lookup that does not reach most of the closest named peers shows nothing.
4. A peer that has a witness was found by an owner. If it is among the 4 closest, that owner sent it the heartbeats, so its witness is the latest.
5. The other conditions are unchanged: all heartbeat peers have departed, the closest remaining holder answers, and the current closest peers have a majority.

**Cost.** One more dial timeout and up to 20 concurrent lookups, in a read that has lost all heartbeat peers. A node that was down while its holders left has no witness on the close peers, and still waits for the timeout.

**Test.** `TestRestartAfterAPauseDoesNotWaitForDistantEvictedHolders`. For safety, `TestReadIncludesDistantHoldersIfTheHeartbeatPeersFail` (point 1), `TestOldDiskWaitsForDistantHoldersThatMayNotHaveDeparted` (2 and 3) and `TestOldDiskWaitsForTheHoldersThatFollowedItsOwn` (4).

## The timeout follows the interval

A holder that left recently is still named, so some starts need a timeout. It was 30 heartbeats, which is 5 minutes down to an interval of 440 s, and 7.5 graces below that.
That one timeout stood for three decisions, which need different evidence:

| Decision | Needs | At 22 h | At 22 min | At 44 s |
|---|---|---|---|---|
| Verify a disk whose read has the latest witness, but no majority | Half of the grace, and at least the silence | 300 s | 60 s | 4 s |
| Verify a disk without it; replace the saved holders | 30 heartbeats, as before | 300 s | 300 s | 30 s |
| Take the identity from an unreleased witness, without any heartbeat peer | Their answer, their departure or `--take-over` | No timeout | No timeout | No timeout |

**Cost.** With a short interval, an old disk that reaches a heartbeat peer misses sooner a successor that has reached none of its side. A replacement machine that cannot dial any of the 4 closest peers needs `--take-over` after a crash.

**Test.** `TestDepartureTimeoutIsWithinTheGraceOfAShortInterval`, `TestRestartAfterAPauseIsWithinTheGraceIfAHolderHasJustLeft`; for safety `TestShortIntervalKeepsTheWaitForTheHeartbeatPeers` and `TestDrillWithoutTheHeartbeatPeersNeverTakesTheIdentity`.

## What the first fix got wrong

"Recognise departed witness holders at any distance" passed every ownership test and script. An independent tester (a model) broke it twice with real daemons:

- It had shortened the one timeout. At an interval of 22 minutes, a restore drill that was cut off from only the 4 heartbeat peers took the identity from a running owner after 91 s. The other holders get no heartbeats, so their witness looked like silence.
  At the default interval the same took 302 s, as in the release. The last row of the table closes both.
- It lacked point 4. An owner had moved to 20 new holders, the network had grown fourfold, and an old disk that missed those 20 for a second was verified in 0.7 s. The wrong assumption was that a later owner's holders are most of the closest peers.
