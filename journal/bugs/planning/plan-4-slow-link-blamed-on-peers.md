# PLAN-4: a slower link was blamed on the peers

**Found by** an independent tester (a model) of the capacity.

**Symptom.** After the link slowed to 1 Mbit/s for 130 s, the node refused keys for "the speed of the peers" at 9% of its rate, also after restarts.
The refusals [after a bucket outage](../../design/ownership.md) had the same message and a rate under a quarter of the peak. That they share this cause is an inference; that run was not repeated.

**Cause.** A stream was compared with the node's earlier peak rate, and streams that had once scaled were assumed to scale for ever. Under a quarter of the peak every stream counted as limited by its peer.

**Fix.** A chunk is evidence against its peer only if the link had room during it: another chunk began and ended meanwhile at about 16 times its rate, or streams of about its own rate were seen to scale.

**Cost.** Where all peers slow down together, the capacity falls only once the node has enough work for 24 streams. Until then it accepts keys as on a first load. The scenarios with slow peers keep their verdicts.

**Tests.** `TestDelayOfAllStreamsSetsNoCapacity`, `TestPeerLimitNeedsAFasterStreamAtTheSameTime`.
