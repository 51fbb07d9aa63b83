# OWNER-22: a low dial rate failed the first calls after a restart

**Found by** an independent tester (a model) of the fixes.

**Symptom.** At 5,000 dials an hour, the first lookup took 21 s, and `provide` failed after 15 s. On busy cores, `scenarios/ci/datasets` stayed unverified from one kill to the next.

**Cause.** Calls [wait for the witness](kb1-calls-before-the-witness.md), whose lookup obeys the dial rate, and waited out one dial timeout after another.

**Fix.** A call waits for the end of the first lookup, for up to 2 minutes. That lookup ends an eighth of a heartbeat after most of the saved holders and most of the closest peers, and most of the first four of each, have returned a witness. A complete lookup follows within a minute.

**Cost.** One more lookup after such a start. A call to a node whose lookup hangs gets its 503 later.

**Test.** `TestCurrentDiskReachesConclusiveRead/lookup_that_waits_for_dials`, `TestFirstReadWaitsOnlyForPeersThatMayHaveTheLatestWitness`.
