# PLAN-19: an audit for a rejected key cleared the peer's ledger

**Found by** an independent tester (a model) of the announcer.

**Symptom.** With half of the keys rejected, the others were sent 44 times in an interval, and often read as not findable.

**Cause.** The refused query counted as an audit that found no record.

**Fix.** It counts toward the share of missing records, and so lowers the coverage, but causes no resend.

**Cost.** None.

**Tests.** `TestAuditOfARejectedKeyCausesNoResend`.
