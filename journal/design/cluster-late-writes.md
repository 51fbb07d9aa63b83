# Late and repeated writes in a cluster

## The problems

**A late write.** Member A pauses while it holds a provide. The command succeeds through B, and a remove of the key is confirmed. A resumes, forwards the provide to an owner that has not changed, and the key is back.
A single node is safe, because a client leaves it only once another has its lease. The same can happen between a member and an owner, when their connection breaks.

**A repeated write.** A provide is applied and its response is lost. Another client's remove finds the key and is confirmed. The provide is repeated, and the key is back. Each attempt is linearizable, and the call is not.

The first version solved only the first, and an expected failure showed the second.

## Deadlines, against late writes

| Option | Assumes | Why not |
|---|---|---|
| Call IDs alone | Nothing of clocks, if IDs are kept for ever | Forgetting one needs a deadline after all, and every first attempt needs a lookup |
| A timeout that each hop starts | | A can be paused before it has read the request from its socket |
| An absolute deadline on the sender's clock | Clocks that agree | A laptop whose clock is a minute off could not write, or would not be protected |
| **A deadline on the receiver's clock** | Clocks that run within 1% of the same rate, as the lease does, and do not step back | |

The sender reads the receiver's clock at most 2 s earlier. A delayed reply only makes the deadline earlier. That read also finds a dead member before anything is sent to it, which spares the wait.
After an unanswered attempt the sender waits for its deadline: 5 s between members, and 10 s for a command. Both are shorter than the failover that usually follows.

The deadline applies where the order is fixed: at a shard's commit, at the index of the denial log, at the opening of a dataset's intent, and at the start of a sync.
The first version made it the deadline of the request's context, which would have ended every long upload, and which the sessions of a sync dropped.

## Receipts, against repeated writes

A commit has a row with the 64-bit IDs of its calls, so a receipt is atomic with its change and reaches followers, snapshots and the shards of a split as any row does.

| Option | Why not |
|---|---|
| IDs in the owner's memory | The usual cause of a repetition is a failover |
| Skip the keys that have changed since the first attempt began | It needs tombstones for removes, and times that mean the same to two owners |
| A map of all IDs, looked up by every attempt | At 4,000 calls a second on 64 shards, a member would hold 2.6 million, and as many for its followers (computed) |
| **Sorted rows, searched only by an attempt that is marked as a repetition** | 8 bytes a part. The deadlines ensure that no first attempt arrives after a repetition |

- A receipt expires 3 minutes after a process has first seen it, so no clocks are compared. A repetition writes a new one, which covers a command that retries a 429 for an hour.
- The ID is a hash of the client's text, the operation and the keys. A client that reuses its text, or the command that halves a batch on a full disk, would otherwise lose a write.
- A repetition is applied to a scratch commit, so that it still counts denied and held keys.
- A dataset's receipt is in the commit that decides it. A denial's is its entry in the log, which no checkpoint covers for 6 minutes.
- A wrong guess: marking every request after a call's first as a repetition. The client's search for a member came first, so all were marked. The control of the late-write test showed it.

`TestAnUnansweredAttemptDoesNotUndoALaterCall` fails without the wait, and `TestAProvideThatAMemberHeldDoesNotUndoALaterRemove` shows the key return once the header is removed.

## What it does not give

A repetition after more than 3 minutes without an attempt is a new call. Its counts omit what the lost attempt has changed. A cancelled call may still take effect within its deadline.
The fault test with real members checks that no read contradicts the confirmed calls, and not that one linear order exists.
