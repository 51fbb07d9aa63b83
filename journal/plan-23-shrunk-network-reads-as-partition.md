# PLAN-23: a network that shrank read as a partition

**Found by** an independent tester (a model) of the fixes.

**Symptom.** After 7 of 9 peers stopped for good, keys on both remaining peers were not findable, `provide --wait` failed and the coverage was 0. 8a274e8 reports them as findable.

**Cause.** It was a cost of [the partition rule](plan-2-partition-reads-as-small-network.md): while replies name the departed peers, they looked like peers behind a partition.

**Fix.** A reply also tells to which of the named peers its sender is connected. If it has under 20 entries, and so is the whole routing table, the peers that the sender has lost too no longer count toward a partition.
An earlier reply must have reported the connection, and the lost peer must not have answered the node since: see [PLAN-35](plan-35-old-disconnection-hides-partition.md).

**Options not built.** By names and failed dials alone, the two cases give the planner the same inputs, so a rule by size or time would call a cut-off node's keys findable.
The first test modelled the departure in that way. Its peers now report the closed connections, and a second test keeps the old inputs and expects a partition.

**Cost.** In a network of up to 20 peers, a partition that also separates the peers from each other reads as a departure once their connections have closed, and not only once the routing tables have dropped them.

**Limit.** In a larger network, after a restart of the node, or on peers that do not set the field, keys read as not findable until the routing tables drop the departed peers.

**Tests.** `TestKeysOnEveryLivePeerAreFindableAfterTheNetworkShrinks`, `TestPeersThatOnlyTheNodeHasLostAreAPartitionInASmallNetwork`, `TestPeersThatTheRespondersHaveLostTooAreNoPartition`, `TestDisconnectedPeersAreThoseWhoseConnectionWasLost`.
