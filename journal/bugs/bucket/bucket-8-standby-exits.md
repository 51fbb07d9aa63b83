# BUCKET-8: a standby with a damaged or full disk exited at the failover

**Found by** an independent tester (a model) of replication. An idle standby claimed the lease and exited with 1, which left no owner.

**Cause.** It touched its disk before a claim only if changes were pending, and the daemon returned any error of the node's start.

**Fix.** A standby writes its position before each claim, and is `waiting` while that fails. If the start still fails on the disk, the daemon releases the lease,
leaves other standbys a third of a lease, and follows the bucket again, which restores a damaged keystore. Reopening the keystore before each claim would
add a replay to every failover, and was not built.

A second tester found that this write kept a lone owner with a full disk from regaining its own lease. That claim now needs no write, and continues its term
(`TestOwnerWithFullDiskRegainsLease`). [BUCKET-22](bucket-22-full-owner-loses-lease.md) extends that to an owner that has written since its disk filled, and [BUCKET-28](bucket-28-new-process-on-full-disk.md) to a new process.

**Cost.** One synced write in a failover. Not measured.

**Test.** `TestStandbyRefusesPeersAndRestoresItsDamagedDisk` in `internal/daemon`, which fails at 8a274e8.
