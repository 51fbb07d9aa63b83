# PEER-4: batch peers kept removed keys

**Found by.** An independent tester (a model) of the lookup peer and of retrieval.

**Symptom.** During a backlog, 4 peers kept 254 to 284 of 300 removed keys after their renewal. After 299 of 300 keys were removed,
they kept 170. The records stayed until their TTL ended.

**Cause.** The planner clears `MayRenew` while many keys are held, because a reconciliation would send those without a bound, and the
plain transfer that replaces it deletes nothing. `Ledger.Compare` makes no range due that has no saved key.

**Fix.** If a key was removed since a range was sent, a plain renewal to a batch peer ends with a comparison that only deletes. A due range without
keys gets that comparison by itself, at the lowest rank, and then leaves the ledger. The time of the last remove is checkpointed, and any commit after the checkpoint counts as one.

**Cost.** Up to a few fingerprints for each record of such a renewal, and one visit for each emptied range; neither was measured. [PEER-21](peer-21-removed-records-after-faults.md) closed further gaps.
The virtual-time simulator's sessions do not offer the comparison, so only tests and real sockets run it.

**Tests.** `TestBatchPeersDeleteRemovedKeysWithinAnInterval`, `TestRenewalDuringABacklogDeletesRemovedKeys` and `TestPruneDeletesRemovedKeysOfItsPrefixesAndSendsNoBacklog`.
`TestBatchPeersDeleteRemovedKeysWithinAnIntervalDuringABacklog` has the deadline, behind a backlog that a sweep can sustain. It fails without the comparison.

**Still open.** Behind a backlog that takes a peer longer than an interval, the renewal is late, and so is the deletion. A trace shows that the new keys then always have the floor's earlier deadline, so no renewal is sent at all. To be on time it would have to go before repairs too.

**Failed attempt.** Each slot queued a comparison at the rank of priority keys, ahead of the late renewal. That still left 20 of the test's 100 records. It was not pursued, because of its cost on a link that is already overloaded.
Against a batch server with 2,000 records, 100 of them of removed keys, a comparison took 13 kB without a backlog, and 45, 140 and 283 kB with 2,000, 20,000 and 200,000 keys that the peer still lacked.
Sending all 2,000 records takes 64 kB. So behind a long backlog the comparison costs more than the renewal that the link has no time for, and would delay keys to delete records that stock peers keep anyway.

`TestBatchPeersDeleteRemovedKeysWithinAnIntervalUnderOverload` is that case, as an expected failure.
