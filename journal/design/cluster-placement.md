# Membership and placement in a cluster

## The problem

Each shard needs an owner and a follower, the busiest member may own at most 1.25 times the mean before and after a loss, and the only shared service is the bucket.
A restore of a large shard takes minutes, so a needless move is expensive.

## Membership

| Option | For | Against |
|---|---|---|
| Members poll each other | No requests to the bucket; faster | A member that is cut off from the others, but not from the bucket, sees all of them lost and restores every shard |
| **Heartbeats in the bucket** | One source for all views. A member that cannot reach the bucket cannot own a shard either | A listing a second, and a read of each other member every 3 s. It takes [pings](#a-member-that-is-cut-off) to notice a member that is cut off only from the others |

Only the second was built. Silence is counted over successful polls, at most two periods each: otherwise the first member to return from an outage of the bucket would take all others for lost.

The heartbeat also carries the member's TLS key. A key derived from a provider's identity was rejected, because providers are added later and one at a time.

## Placement

A stored plan, written by an elected member, was rejected for a function that every member evaluates. That function must give the same answer while its moves are half done.
It starts from the present holders, and makes the move that lowers the sum of squared loads most, less a cost that is smaller for a member that already has a copy.
A model test carries out the moves in random order, for 3 to 16 members that join one by one.

What failed, by that model:

| Version | Result |
|---|---|
| The cost of staying left out the shard's share of the followed keys | Two moves undid each other, and the function did not return |
| Followers move for any gain of half a shard | A twelfth member caused 26 restores, for 11 copies of its own. Each member that dropped from 6 to 5 shards attracted a follower from every owner |
| A higher cost for moving a follower | 40 restores for a fourteenth member, and followers moved as the keys grew |
| **A follower stays while the load after its owner's loss is tolerable** | 525 restores in 42 joins, for at most 774 copies on the new members. No move while the keys grow |

The guess that a join needs at most twice the restores of its own copies was wrong: from 14 to 15 members, 6 of 64 shards after a loss exceed the bound, and 26 restores follow.
The first placement of 1,024 shards on 64 members takes 17 ms.

### The balance, for every lost member

The model test loses one random member. A sweep lost each member in turn, for 2 to 17, 20, 24, 28 and 32 members with at least four shards each, and two seeds. The figure is the busiest member's keys over the mean, at worst.

| Zones | Before the loss | After the failover | After the moves that follow |
|---|---|---|---|
| 1 | 1.17 | 1.22 | 1.22 |
| 2 | 1.17 | 1.38 with 3 members, 1.31 with 7, 1.27 with 28; otherwise at most 1.25 | 1.22 |
| 3 | 1.17 | 1.27 with 28 members; otherwise at most 1.22 | 1.22 |

With two zones and an odd number of members, the smaller zone has to take every shard of a member of the larger one, so the target of 1.25 was missed until the moves ended.
A member's owned keys now count 1 + s times, where s is the largest share of another zone's member that it would inherit. A second sweep, of 3 to 28 members and three seeds, tried powers of that factor with two zones:

| Power | Before the loss | After the failover | After the moves |
|---|---|---|---|
| 0 | 1.17 | 1.38 | 1.18 |
| **1**; 1.5 | 1.17 | 1.253 | 1.18 |
| 2 | 1.17, and 1.25 with three zones | 1.27 | 1.25 |
| 3 | 1.32 | 1.252 | 1.31 |

The 1.253 is ten of 16 shards, whose keys differ by up to 1%. The sweep had no cap on s, which is now 1, for members of very different weights.

### Key counts of different ages

On 14 machines, a load of 647,000 keys/s caused 116 hand-overs and 163 restores of 64 shards in its first two minutes. The guess that a growing cluster moves no shard rested on a model in which all counts grow at once.
Real counts come from heartbeats up to 3 s apart, and early in a load that difference exceeds the cost of a move. Hashed keys spread evenly, so a shard's weight is now its share of its provider's keys, unless its own count is
far from that. This also gives a weight to a shard that has lost both copies, which had counted as empty. A test has the case; the run on 14 machines was not repeated for it.

The same run restored each shard about ten times at its start, because the first member had claimed all of them before it saw the others. Restores now wait 3 s for further joins.

## A member that is cut off

Heartbeats show that a member lives, and not that it can be called. Each member pings the others once a second, and publishes those that have missed every ping while they wrote two heartbeats.
All members derive the same *isolated* set from that, and treat it as lost. An isolated owner releases a shard once another copy is caught up, without an invitation, and keeps its copies.

| Option | Verdict |
|---|---|
| Relay calls through a third member, or the bucket | Not built. It helps with one failed link and not with a cut-off member, or it costs two more requests a call |
| Treat the isolated member as draining | Its shards would wait for restores at their new owners, although their followers are ready |
| A failed link counts twice against its target | Wrong. A member that could call nobody made both others give up their shards to it. The number of failed links now comes first |
| Publish each failed link when it is certain | The first alone blames its other end. They are now published together, and a member acts after it has been isolated for 3 s |

In the run on 14 machines, full links isolated no member. One that had run out of descriptors was isolated, and gave up its shards.

## A copy that does not catch up

A member marks a copy that has had errors for a lease, or no answer from the bucket for four. The placement avoids that member for that shard. Only rounds that reach the bucket count, or an outage would mark every copy.
The mark outlasts the copy by 10 minutes, because the balance would otherwise send the shard straight back. With two members the failing one stays the follower, since no copy is worse than a late one.
A shard that could not even start, for lack of descriptors or of space for its directory, used to end the whole member. It is now such a copy.

## An outage of the bucket

An operator's command lets the last owners announce. The danger is a member that gets the bucket back first and confirms a removal, while another still announces that key.
A one-time promise of all members would not survive a restart, so each announcer needs a *hold* of 5 s from every member, and renews it each second. A member gives holds only while it has not reached the bucket for a lease, and starts no term before its last one has ended.
A restarted member has forgotten its holds, but waits a whole lease before it claims, unless the shard was released just before the outage. The cost is that the loss of any member during the outage ends all announcing.

## A follower that never caught up

The first run against a bucket 30 ms away moved no shard for two minutes. A follower probes the end of its read window, and halves the window after each miss. It then doubled the
window that it had asked for, and not the one that it had got, so six probes preceded each entry. That took longer than the 200 ms between two commits, and it never saw the end of the log.
On loopback the probes were fast enough to hide it. `TestFollowerOfABusyLogInADistantBucketCatchesUp` has the case: a lag of 39.8 s before, and under 3 s after.

## What stands in the way

- A shard that has lost both copies takes 25 s: its new holder starts after the heartbeats' timeout, and must then see the log unchanged for a whole lease.
- A hand-over is a dozen requests in sequence, and its log entries are multipart uploads. At 30 ms it paused writes for 1.3 to 2.5 s, and once for 4.0 s on overloaded cores, against a bound of 3 s.
  The router then tried a shard's three holders in turn at 200 ms each. It now polls every 25th of its wait, and four later runs took 1.3 to 2.2 s, on less loaded cores, so the gain is not isolated.
