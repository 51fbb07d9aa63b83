# PLAN-3: one pause collapsed the capacity

**Found by** an independent tester (a model) of the capacity. It is probably finding 62 of the [promise check](../../design/promise-check.md).

**Symptom.** After a pause of 24 s during a call of 2 keys, `capacity_keys` was about 200 with 20,102 keys saved, and the idle node refused every new key, also after a restart.

**Cause.** One long chunk of any size became its peer's rate. The rate was saved and never aged, and only another chunk could correct it, which a refused call does not cause.

**Fix.** That rate still orders transfers, where an error costs little. It lowers the capacity only with a `PeerLimit`: two long chunks that did not just run out of records, with [room on the link](plan-4-slow-link-blamed-on-peers.md).
A limit expires after an interval and a grace unless further chunks confirm it. Samples that span an outage are dropped. A ledger of 8a274e8 has no confirmed rate, so an upgrade ends a collapse.

**Option not built.** A better detection of pauses would miss a stall of the peers or the link, which has the same effect.

**Cost.** Slow peers lower the capacity at least one chunk later. A peer's ledger record has a new optional field, `limit`, which earlier releases ignore.

**Tests.** `TestDelayOfAllStreamsSetsNoCapacity`, `TestConfirmedPeerSpeedsOutlastARestartAndExpire`. `TestPromisesHoldThroughFaultsAtAShortInterval` asserts that no call is refused.
