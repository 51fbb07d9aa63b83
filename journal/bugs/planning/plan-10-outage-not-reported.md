# PLAN-10: stats said online in a total outage

**Found by** independent testers (models) of the operator's tools and the capacity.

**Symptom.** An idle node among 40 peers was ready after 120 s and 85 failed dials. The plugin returned a report from before an outage of 20 s.

**Cause.** Only the planner's visits counted toward an outage. A report that took over 100 ms was replaced by the previous one, of any age.

**Fix.** A reader waits up to 5 s if the previous report is outdated. 16 dials of any kind and then 10 s without a received message lead to the probe of [PLAN-30](plan-30-findable-in-a-total-outage.md), whose failure starts the canaries.
A node that makes no other dials, such as the library's, probes after six failed visits instead of waiting for 16.

**Cost.** Stats can take longer on a starved machine. One probe after each such silence.

**Tests.** `TestUnansweredDialsOfOtherUsersRevealAnOutage`, `TestOutdatedReportIsNotReturnedForASlowOne`.
