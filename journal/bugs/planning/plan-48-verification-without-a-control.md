# PLAN-48: a slow peer or a backlog blocked the verification of failures

**Found by** an independent tester (a model) of the fix of [PLAN-36](plan-36-flapping-link-blames-peers.md), which caused it.

**Symptom.** After 2 of 10 servers stopped, keys on all 8 others stayed "not findable", and the stopped ones were dialled once a second while a client polled.

**Cause.** The control is the peer that answered last, which is the slowest, and its answer was compared with the time of its dial. In a backlog every live peer had a transfer, so no control started. Each poll extended the doubt.

**Fix.** A control is prompt within twice its own last query time, without waits for the bandwidth limit. If every live peer has a visit, the next message is the control, unless none has come for 5 s.
A late control is no evidence of an outage, a poll extends nothing, and inconclusive verifications back off up to 10 s.

**Cost.** The messages of running transfers are weaker evidence than a probe: a short outage that resets no transfer passes.

**Tests.** `TestSlowPeersDoNotBlockAVerification`, `TestRunningTransfersAreTheControlOfAVerification`.
