# PEER-4: batch peers keep removed keys (open)

**Found by.** An independent tester (a model) of the lookup peer and of retrieval.

**Symptom.** During a backlog, 4 peers kept 254 to 284 of 300 removed keys after their renewal. After 299 of 300 keys were removed,
they kept 170. The records stay until their TTL ends.

**Cause.** The planner clears `MayRenew` while many keys are held, because a reconciliation would send those without a bound, and the
plain transfer that replaces it deletes nothing. `Ledger.Compare` makes no range due that has no saved key.

**Fix.** None was attempted, for lack of time. Both cases need a change of the planner: a pass that only deletes, as `Client.Prune`
does, for the ranges with removals, and visits to batch peers for ranges that became empty.

**Test.** `TestBatchPeersDeleteRemovedKeysWithinAnInterval` in internal/engine has both cases as expected failures, and a passing control.
Its backlog comes from slow peers, so it does not distinguish a renewal that deletes nothing from one that is late.
