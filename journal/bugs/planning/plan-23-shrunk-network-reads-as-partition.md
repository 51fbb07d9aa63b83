# PLAN-23: a network that shrinks reads as a partition (open)

**Found by** an independent tester (a model) of the fixes.

**Symptom.** After 7 of 9 peers stopped for good, keys on both remaining peers were not findable, `provide --wait` failed and the coverage was 0. 8a274e8 reports them as findable.

**Cause.** It is a cost of [the partition rule](plan-2-partition-reads-as-small-network.md): while replies name the departed peers, they look like peers behind a partition. How long that lasts was not measured.

**Failed attempt.** A reply flags the named peers to which its sender has no connection. In a network of up to 20 peers, those were taken for departed.
That gave [two wrong answers](plan-35-old-disconnection-hides-partition.md), and was reverted. By names and failed dials alone, a departure and a partition give the planner the same inputs.

**Why it is open.** Without the rule, a partitioned node reports keys as findable that are not, which is worse.

**Expected failure.** `TestKeysOnEveryLivePeerAreFindableAfterTheNetworkShrinks`.
