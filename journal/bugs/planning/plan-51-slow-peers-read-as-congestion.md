# PLAN-51: slow peers with a long round trip read as a congested link

**Found by** a reviewer (a model) that asked why the first `TestRepeatedResendKeepsTheFloor` failed without any resend. It was shown in virtual time only.

**Symptom.** At an interval of 110 s, on 20 peers with a round trip of 100 ms that take 10 records a second, a key reached 4 or 5 peers in an interval plus a grace. A sweep needs 40 s.

**Cause.** Streams that deliver under 8 records in a chunk time count as congested, and are cut to two, unless a query takes under a 16th of that time. Here that is 39 ms, which is less than a round trip.

**Fix.** Only the time by which a query exceeds the least latency on the idle link counts. That allowance is at most 0.5 s, because a slow link also lengthens an idle query.

**Failed attempt.** Without the congestion rule the test passes, but slow links need that rule.

**Cost.** Up to 0.5 s more of queueing delay passes as no congestion. The threshold at the default interval is 1.9 s.

**Test.** `TestSlowPeersAtAShortIntervalKeepTheFloor`.
