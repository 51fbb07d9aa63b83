# PLAN-35: peers without a connection to each other hid a partition

**Found by** an independent tester (a model) of the fixes.

**Symptom.** A firewall had once reset the connections among 16 running peers. When the node was later cut off from 13, `--wait` succeeded with 3 holders.

**Cause.** The first fix of [PLAN-23](plan-23-shrunk-network-reads-as-partition.md) took every peer without a connection to the responder for departed.

**Fix.** Only a connection that an earlier reply reported, and that was lost after the peer's last answer to the node, is evidence of a departure.

**Cost.** A node that starts after the departure has no such evidence, and reports a partition until the routing tables drop the peers.

**Test.** `TestDisconnectedPeersAreThoseWhoseConnectionWasLost`.
