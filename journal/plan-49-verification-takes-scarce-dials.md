# PLAN-49: verifications take the dials of deliveries (open)

**Found by** an independent tester (a model) of the fix of [PLAN-36](plan-36-flapping-link-blames-peers.md), of which it is a cost.

**Symptom.** At 1 dial a second, with 14 of 40 servers stopped, `--wait` delayed its own keys from about 30 s to 78 to 95 s. That was measured before verifications began to expire, which adds retries.

**Cause.** Samples and controls do not wait for the retry budget.

**Fix.** None was tried. Verifying only while no delivery waits for a dial would make `--wait` late by up to 7.5 minutes under steady ingest.

**Expected failure.** `TestVerificationAtALowDialRateTakesFewDials`.
