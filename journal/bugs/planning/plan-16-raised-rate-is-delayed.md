# PLAN-16: a raised dial rate waited out the old spacing

**Found by** independent testers (models) of the announcer and the operator's tools.

**Symptom.** After a SIGHUP from 5 dials an hour to 200 a second, there was no dial for 90 s.

**Cause.** The next turn, and the cost of each waiting call, were computed at the old rate. The bandwidth limit had the same error.

**Fix.** The pacer stores the last turn in dials or bytes, and a change of the limits wakes its first waiter.

**Cost.** Not measured.

**Tests.** `TestRaisedRatesApplyToWaitingCalls`.
