# PLAN-62: stats say online for over a short grace into an outage (open)

**Found by** an independent checker of recorded histories, in 5 samples at a grace of 6 s. An independent tester (a model) then found a trigger.

**Symptom.** All packets were dropped while all 12 peers were in a transfer. At a grace of 10 s, the node read as offline after 23 s, and after 3 s without transfers.
Cuts without long transfers do not show it: 14 of them read as offline after 1.5 to 3.8 s.

**Cause.** From the code: a peer in a transfer is not probed, so the first failure is a timeout on the wire. `--rpc-timeout` does not scale with the interval. A grace of over about 25 s is not affected.

**Fix.** None was tried. A timeout that scales with the grace would also end the transfers of slow peers.

**Test.** The expected failure `TestOutageDuringTransfersIsReportedWithinAShortGrace`.
