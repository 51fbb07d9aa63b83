# PLAN-49: verifications delayed deliveries, and findable keys read as not findable (one case is open)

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

Over five undialable entries near a new key now start their verification without a report, if 32 sessions and 32 dials a second are allowed and visits are not scarce.
Its result lasts for a grace. In 12 model runs with 100 to 2,000 peers, 605 of 606 first reports were then "findable", against 36.

**Options not built.** Waiting for deliveries without a bound makes `--wait` late by up to 7.5 minutes under steady ingest.
A `KeyStatus` that waits for the verification breaks its contract, and would stall the plugin's provides.

**Cost.** Up to 8 failed dials and as many probes a grace, also on a node that nobody asks. At a low dial rate under steady ingest, `--wait` can end a minute later.

**Still open.** For 7.5 minutes after a mass departure, a new key can read as not findable until the retries that its report starts have failed.
Departed and restarting peers look the same until a retry, so a right first report would need retries without pause. While a client polls, they exceed the retry budget.

**Tests.** `TestVerificationAtALowDialRateWaitsForDeliveries`, `TestSteadyIngestDelaysAVerificationByAtMostAMinute` and `TestFirstReportOfAKeyAmongUndialablePeersIsFindable`.
`TestVerificationAtALowDialRateTakesFewDials` is an expected failure.
