# CLUSTER-7: a sync undid the calls of its wait for a shard

**Found by.** An independent tester (a model), with three members in network namespaces: 2,617 commands and 19 faults, among them one-way partitions and a wipe of all members.

**How it showed.** `keysweep sync -` during a failover removed 33 of 40 provides that were confirmed after the command had begun.

**Cause.** A call wins over a sync if it follows the sync's start at its shard. A single node confirms nothing while it has no owner, so its start cannot be late. In a cluster the start waited 17 s for one shard, while the others confirmed calls.

**First fix.** A sync whose start took over 3 s failed. Within those 3 s the loss remained.

**Fix.** The start carries the age of the client's request. A shard keeps fingerprints of the keys of its last 5 s of calls, and makes those after the request overrides. If it has dropped a later call, or has
followed a commit of another owner since the request, the sync fails with `sync-start-lost`. An age is sent, and not a converted time: that errs early, and would protect a key that was provided just before the sync.
Such overrides also forbid a restart of the sync, which would not have them.

**Rejected.** Starting all shards at once leaves the race between the start and the calls that wait for the same new owner. Failing after any call since the request would fail most syncs under load.

**Limit.** The transit time of the request remains, as for a single node.

**The same check found** that an adoption deleted keys which the cluster had once denied and since allowed, and hid the adopted node's datasets. Both are fixed, with tests in `internal/cluster` and `internal/sim/localcluster`.
