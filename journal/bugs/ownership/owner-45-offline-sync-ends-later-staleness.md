# OWNER-45: an offline sync ended a staleness that arose long after it

**Found by** an independent tester (a model) of the operator's tools, as a lead. A unit test confirmed it.

**Symptom.** A backup was synced without a network while the owner still ran. The owner confirmed more calls and stopped. When the backup got its network, it took the identity without those calls.

**Cause.** A sync without a conclusive read stayed pending without a time limit, and then counted against whatever witness the node read.

**Fix.** A pending sync counts only against a witness that was first read at most 2 minutes after it, the time that a call waits for a slow lookup.

**Second attempt.** Calls within those 2 minutes were still missed, because a witness had no time. It now has the wall time at which its commit was first published, and a sync does not count against a later one.
The clocks only add a refusal: if the owner's is ahead, the node needs another sync, and if it is behind, the 2 minutes still bound the loss. An age on the monotonic clock does not work, because a reader cannot tell when a record was published.

**Limit.** Calls can be missed for as long as the owner's clock is behind, within the 2 minutes, and if the owner's release publishes no time.

**Cost.** After a longer outage the node stays stale until the next `sync` or `resume`.

**Test.** `TestOfflineSyncDoesNotCoverLaterCallsOfTheOwner`.
`TestOfflineSyncDoesNotCoverCallsBeforeAnEarlyReconnection` and `TestOfflineSyncCoversTheEarlierCallsOfAnIdleOwner` cover the second attempt.
