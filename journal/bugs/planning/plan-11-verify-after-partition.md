# PLAN-11: `verify` was wrong for a minute after a partition

**Found by** an independent tester (a model) of the call history.

**Symptom.** 13 of 20 keys with 20 holders were not findable, 20 s after the partition.

**Cause.** Lookups skipped every peer that had timed out in the last minute.

**Fix.** They ask such a peer, and wait a second for it instead of the whole timeout.

**Cost.** A dial, and about a second, for each lookup near a peer that still times out. Two expected durations of `TestLookupWaitsForStalledPeerOnlyIfItDecidesTheVerdict` went from 0 to that second.

**Tests.** `TestLookupAsksPeersThatTimedOutDuringAPartition`.
