# OWNER-45: an offline sync ended a staleness that arose long after it

**Found by** an independent tester (a model) of the operator's tools, as a lead. A unit test confirmed it.

**Symptom.** A backup was synced without a network while the owner still ran. The owner confirmed more calls and stopped. When the backup got its network, it took the identity without those calls.

**Cause.** A sync without a conclusive read stayed pending without a time limit, and then counted against whatever witness the node read.

**Fix.** A pending sync counts only against a witness that was first read at most 2 minutes after it, the time that a call waits for a slow lookup.

**Limit.** Calls that the owner confirms within those 2 minutes can still be missed, like those between the creation of the list and its sync. A witness has no time, so
closing that window would mean that no sync before the first read counts.

**Cost.** After a longer outage the node stays stale until the next `sync` or `resume`.

**Test.** `TestOfflineSyncDoesNotCoverLaterCallsOfTheOwner`.
`TestOfflineSyncDoesNotCoverCallsBeforeAnEarlyReconnection` is the expected failure of the limit.
