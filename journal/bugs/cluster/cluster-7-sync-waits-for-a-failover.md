# CLUSTER-7: a sync undid the calls of its wait for a failover

**Found by.** An independent tester (a model), with three members in network namespaces: 2,617 commands and 19 faults, among them one-way partitions and a wipe of all members.

**How it showed.** `keysweep sync -` during a failover removed 33 of 40 provides that were confirmed after the command had begun.

**Cause.** A call wins over a sync if it follows the sync's start at its shard. A single node confirms nothing while it has no owner, so its start cannot be late. In a cluster the start waited 17 s for one shard, while the others confirmed calls.

**Partial fix.** A sync whose start takes over 3 s, the time of a planned move, fails with `sync-start-lost` and changes nothing.

**Limit.** Within those 3 s the loss remains. Closing it needs each shard to order the sync by the age of its request, and so to keep its recent removes.

**The same check found** that an adoption deleted keys which the cluster had once denied and since allowed, and hid the adopted node's datasets. Both are fixed, with tests in `internal/cluster` and `internal/sim/localcluster`.
