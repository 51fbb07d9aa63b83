# PLAN-37: short outages counted as churn

**Found by** an independent tester (a model) of the fixes.

**Symptom.** After three outages of 0.4 s, all 80 peers were live and every key had 20 holders, but the coverage was 0 and the churn 150% an hour.

**Cause.** The fix of [PLAN-17](plan-17-short-outage-blames-peers.md) took back only the turnover. The failures stayed in the churn and in the hazards, where they read as a mass departure.

**Fix.** A member of a series that answers within 75 s takes back its own failure, and so does a confirmed outage that ends within that time. Doing so for the whole series at its first answer would hide a real mass departure behind one slow peer.

**Cost.** None in records or dials.

**Test.** `TestShortOutagesCountAsNoChurn`.
