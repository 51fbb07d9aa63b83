# PLAN-10: stats said online in a total outage

**Found by** independent testers (models) of the operator's tools and the capacity.

**Symptom.** An idle node among 40 peers was ready after 120 s and 85 failed dials. The plugin returned a report from before an outage of 20 s.

**Cause.** Only the planner's visits counted toward an outage. A report that took over 100 ms was replaced by the previous one, of any age.

**Fix.** A reader waits up to 5 s if the previous report is outdated. **Still open:** the idle node. An attempt that started the canaries after 16 other dials and 10 s without a received byte reported the outage after 60 s, and is not merged.

**Cost.** Stats can take longer on a starved machine.

**Tests.** `TestUnansweredDialsOfOtherUsersRevealAnOutage` (an expected failure), `TestOutdatedReportIsNotReturnedForASlowOne`.
