# Late writes in a cluster

## The problem

Member A pauses while it holds a provide. The command succeeds through B, and a remove of the key is confirmed. A resumes, forwards the provide to an owner that has not changed, and the key is back.
A single node is safe, because a client leaves it only once another has its lease. The same can happen between a member and an owner, when their connection breaks.

## Options

| Option | Assumes | Why not |
|---|---|---|
| An ID for each call, which shards remember | Nothing of clocks, if IDs are kept for ever | Each commit carries the IDs, and forgetting one needs a deadline after all. It would make a repeated call take effect exactly once |
| A timeout that each hop starts | | A can be paused before it has read the request from its socket |
| An absolute deadline on the sender's clock | Clocks that agree | A laptop whose clock is a minute off could not write, or would not be protected |
| **A deadline on the receiver's clock** | Clocks that run within 1% of the same rate, as the lease does, and do not step back | |

The sender reads the receiver's clock at most 2 s earlier. A delayed reply only makes the deadline earlier. That read also finds a dead member before anything is sent to it, which spares the wait.
After an unanswered attempt the sender waits for its deadline: 5 s between members, and 10 s for a command. Both are shorter than the failover that usually follows.

The deadline applies where the order is fixed: at a shard's commit, at the index of the denial log, at the opening of a dataset's generation, and at the start of a sync.
The first version made it the deadline of the request's context, which would have ended every long upload, and which the sessions of a sync dropped.

## What it does not give

An attempt that was applied and whose answer was lost is applied again, so a concurrent remove can be overwritten twice by one provide. Each attempt is linearizable, and a repeated call is not.
The fault test therefore checks that no read contradicts the confirmed calls, and not that one linear order exists.

`TestAnUnansweredAttemptDoesNotUndoALaterCall` fails without the wait. `TestAProvideThatAMemberHeldDoesNotUndoALaterRemove` shows the key return once the header is removed.
