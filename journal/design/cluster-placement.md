# Membership and placement in a cluster

## The problem

Each shard needs an owner and a follower, the busiest member may own at most 1.25 times the mean before and after a loss, and the only shared service is the bucket.
A restore of a large shard takes minutes, so a needless move is expensive.

## Membership

| Option | For | Against |
|---|---|---|
| Members poll each other | No requests to the bucket; faster | A member that is cut off from the others, but not from the bucket, sees all of them lost and restores every shard |
| **Heartbeats in the bucket** | One source for all views. A member that cannot reach the bucket cannot own a shard either | A listing a second, and a read of each other member every 3 s. A member that is cut off only from the others keeps its shards |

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

## A follower that never caught up

The first run against a bucket 30 ms away moved no shard for two minutes. A follower probes the end of its read window, and halves the window after each miss. It then doubled the
window that it had asked for, and not the one that it had got, so six probes preceded each entry. That took longer than the 200 ms between two commits, and it never saw the end of the log.
On loopback the probes were fast enough to hide it. `TestFollowerOfABusyLogInADistantBucketCatchesUp` has the case: a lag of 39.8 s before, and under 3 s after.

## What stands in the way

- A shard that has lost both copies takes 25 s: its new holder starts after the heartbeats' timeout, and must then see the log unchanged for a whole lease.
- Admission does not reserve the capacity that a member needs after a loss.
- A holder whose restore never ends is not replaced.
- A hand-over is a dozen requests in sequence, and its log entries are multipart uploads. At 30 ms it paused writes for 1.3 to 2.5 s, and once for 4.0 s on overloaded cores, against a bound of 3 s.
  The router then tried a shard's three holders in turn at 200 ms each. It now polls every 25th of its wait, and four later runs took 1.3 to 2.2 s, on less loaded cores, so the gain is not isolated.
- A call of 100 keys becomes a goroutine and a keystore request for each shard. In a profile at 33,000 keys/s, a tenth of a member's CPU compiled gob's decoder anew for each call between members.
