# OWNER-22: a low dial rate fails the first calls after a restart

**Found by** an independent tester (a model) of the fixes.

**Symptom.** At 5,000 dials an hour, the first lookup took 21 s, and `provide` failed after 15 s with "no peer answered". A failover took 22 s.

**Cause.** Calls [wait for the witness](kb1-calls-before-the-witness.md), whose lookup obeys the dial rate.

**Fix.** Only the message, which says that a read is in progress. The bug is open: ending the lookup at its quorum, and a retry in the client, were not attempted.

**Cost.** None.

**Test.** `TestCurrentDiskReachesConclusiveRead/lookup_that_waits_for_dials` is the expected failure.
