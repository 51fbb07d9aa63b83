# BUCKET-15: a reseed on a former owner dropped its successor's commits

**Found by** an independent tester (a model) of the operator's tools. After a clean failover, `reseed` on the stopped node succeeded. The last owner then deleted its disk, and lost 4,000 of 5,000 keys.

**Cause.** Only a node that had followed another's claim was marked as behind. The reseed did not compare the disk with the log that it sealed.

**Fix.** `reseed` refuses a disk that is an earlier state of the bucket. A first version allowed one missing commit of the disk's own term,
as unconfirmed; a second tester lost 5,000 keys through that with a volume snapshot.
After a reseed from a diverged disk, the other disks are kept ([BUCKET-3](bucket-3-older-bucket-replaces-disk.md)).

**Cost.** A deliberate return to an earlier disk needs an empty prefix.

**Test.** `TestReseed` in `internal/replica`, which fails at 8a274e8.
