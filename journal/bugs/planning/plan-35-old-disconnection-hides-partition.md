# PLAN-35: peers without a connection to each other hid a partition

**Found by** independent testers (models) of the fixes, twice.

**Symptom.** A firewall had once reset the connections among 16 running peers. When the node was later cut off from 13, `--wait` succeeded with 3 holders.

**Cause.** The attempted fix of [PLAN-23](plan-23-shrunk-network-reads-as-partition.md) took every peer without a connection to the responder for departed.

**Failed attempt.** Only a connection that an earlier reply reported, and that was lost after the peer's last answer to the node, counted as a departure.
The second find gave the same wrong answer in 2 of 2 runs, with a node that was idle during the reset: a reply does not tell when a connection closed.

**Fix.** The fix of PLAN-23 is reverted, and the node ignores the connection flags of replies.

**Cost.** PLAN-23 is open again.

**Test.** `TestKeysOnThreeOfSixteenPeersAreNotFindableInAPartition` covers the partition. It does not model the reset, which the planner no longer sees.
