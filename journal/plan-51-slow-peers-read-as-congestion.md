# PLAN-51: slow peers with a long round trip read as a congested link (open)

**Found by** a reviewer (a model) that asked why the first `TestRepeatedResendKeepsTheFloor` failed without any resend. It was shown in virtual time only.

**Symptom.** At an interval of 110 s, on 20 peers with a round trip of 100 ms that take 10 records a second, a key reached 4 or 5 peers in an interval plus a grace. A sweep needs 40 s.

**Cause.** Streams that deliver under 8 records in a chunk time count as congested, and are cut to two, unless a query takes under a 16th of that time. Here that is 39 ms.
At the default interval the bug would need 3.75 s a record and a round trip of 1.9 s (calculated).

**Attempt.** Without the congestion rule the test passes, but slow links need that rule. Comparing a query with the same peer's latency on an idle link would keep both.
That changes the stream limit in every scenario with a slow link, and was not built.

**Test.** The expected failure `TestSlowPeersAtAShortIntervalKeepTheFloor`.
