# PLAN-49: verifications delayed deliveries, and findable keys read as not findable (partly open)

**Found by** an independent tester (a model) of the fix of [PLAN-36](plan-36-flapping-link-blames-peers.md), of which it is a cost.

**Symptom.** At 1 dial a second, with 14 of 40 servers stopped, `--wait` delayed its own keys from about 30 s to 78 to 95 s.
In the model, with 31% or 60% undialable peers, the first report of 81 to 100% of the new keys was "not findable", a minute after they had become findable.

**Cause.** Samples go before deliveries and do not wait for the retry budget. Only a key report started a verification, so the first report always preceded its result.

**Fix.** A verification that needs over a second of dials waits while deliveries wait, for at most a minute. The script's keys were then findable after 31 s.

| Peers in the model, 35% departed | Seconds until findable: nobody polls | A client polls, before | After |
|---|---|---|---|
| 40 | 46 | 147 | 46 |
| 60 | 84 | 167 | 100 |
| 100 | 151 | 404 | 183 |

**Failed attempt.** Verifying undialable entries near a new key in advance made 605 of 606 first reports "findable" in 12 model runs, against 36.
An independent tester (a model) then had 60 of 100 servers unreachable for a node's first 8 s, and a later `--wait` succeeded with 6 to 12 holders: the verification had outlasted the outage. It was reverted.

**Options not built.** Waiting for deliveries without a bound makes `--wait` late by up to 7.5 minutes under steady ingest.
A `KeyStatus` that waits for the verification breaks its contract, and would stall the plugin's provides.

**Cost.** At a low dial rate under steady ingest, `--wait` can end a minute later.

**Still open.** For 7.5 minutes after a mass departure or the first dials of undialable entries, a new key can read as not findable until the retries that its report starts have failed.
Such peers and those that are back look the same until a retry, so a right first report would need retries without pause. While a client polls, they exceed the retry budget.

**Tests.** `TestVerificationAtALowDialRateWaitsForDeliveries`, `TestSteadyIngestDelaysAVerificationByAtMostAMinute` and `TestPeersThatWereUnreachableAtTheStartCountAgainstLaterKeys`.
`TestVerificationAtALowDialRateTakesFewDials` and `TestFirstReportOfAKeyAmongUndialablePeersIsFindable` are expected failures.
