# OWNER-28: a read did not wait for the only peers with the latest witness

**Found by** a developer (a model), while reading the code for [OWNER-23](owner-23-start-after-mass-departure.md). It was shown in a unit test only.

**Symptom.** A restarted node stayed unverified for 5 minutes although its heartbeat peers were reachable. By the code, an old disk then passed without their witness.

**Cause.** The lookup ends once the 20 closest peers have answered, and passes over a peer that is silent for 1 s. It cancelled the queries to the heartbeat peers
if 20 closer peers had joined, or if they were slow, and did so again in every repetition.

**Fix.** If none of the heartbeat peers has answered, the read queries those that have not failed, and waits for them. The error of an inconclusive read says how many peers of each set answered.

**Cost.** Such a read can take one more dial timeout.

**Test.** `TestReadIncludesTheHeartbeatPeersThatTheLookupOmits`.
