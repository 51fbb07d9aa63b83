# PLAN-5: new keys hid lost records from the audits

**Found by** an independent tester (a model) of the announcer.

**Symptom.** After 16 of 24 servers restarted empty and a provide followed, 4% of the keys stayed unfindable at a coverage of 1.

**Cause.** An audit asked for any acknowledged key, also one sent after the loss. A visit with new keys mostly skipped it, and still counted as a probe.

**Fix.** Each peer has a *baseline*: the keys that it had at its last passed audit of the baseline, less those sent since. It is checkpointed with the ledger.
A probe's audit asks for one of those. Once the next probe could come over a grace after the last such audit, a transfer may skip it only once, and then
does not postpone the probe, unless visits are scarce.

**Failed attempt.** Restricting every audit to the baseline also changed the lookups of a first announcement. `bad_peers.txt` then had 19 holders after
2 minutes instead of 20, as it has for half of the planner's seeds without any change. Audits that are not urgent now stay as they were.

**Cost.** No further query for a visit. Under ingest into a sparse store, up to every second visit is an audit and no lookup, and a skipped audit can cost a probe.
If all keys of a baseline are removed or rejected, the next audit takes any key.

**Tests.** `TestNewKeysHideNoLostRecordsFromAudits` and `TestRestartAfterNewKeysHidesNoLostRecords`. `TestAuditsContinueAfterTheOldestKeysAreRemoved` guards the fallback.
