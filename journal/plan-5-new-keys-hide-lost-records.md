# PLAN-5: new keys hid lost records from the audits (open)

**Found by** an independent tester (a model) of the announcer.

**Symptom.** After 16 of 24 servers restarted empty and a provide followed, 4% of the keys stayed unfindable at a coverage of 1.

**Cause.** An audit asked for any acknowledged key, also one sent after the loss, and a visit with new keys mostly skipped it.

**Attempt, not merged.** An audit asks for a key that the peer held at its previous audit and was not sent since, if there is one. After two thirds of a grace it goes before the lookup of new keys.

**Why it is open.** The attempt kept the verdicts of 31 written scenarios, but was not run on the generated ones.

**Cost of the attempt.** No further query. The baseline is not saved, so a loss, a transfer and a restart of the node between two audits can still hide each other until the next slot.

**Expected failure.** `TestNewKeysHideNoLostRecordsFromAudits`.
