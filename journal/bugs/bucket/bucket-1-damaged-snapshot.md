# BUCKET-1: a snapshot uploaded a damaged log

**Found by** an independent tester (a model) of replication. After one flipped bit in a log segment of the running owner and its next snapshot, no node could
restore any of 10,000 keys. The snapshot after that pruned the intact entry, and the restarted owner left 23 to 28 `keystore.replaced-*` copies in 30 s.

**Cause.** `Export` checked the tables but, unlike `Backup`, never opened its copy. A restore tried only the latest snapshot, and installed it before it had opened it.

**Fix.** `Export` opens its copy, and moves the commits of a damaged segment from memory to the tables. The copy is checked again after the upload, because the disk can
damage it in between, and a listing shows that the bucket has every chunk. Only then is the snapshot published. A restore opens the download before it renames anything,
falls back to the older snapshot, and makes its node upload a whole new one once it is the owner. A replaced keystore stays until the log has given back its last commit,
so a bucket with a damaged entry cannot cost the last copy.

**Cost.** Each snapshot replays the log twice and reads its new tables once more; a restore replays it once more. Not measured.

**Tests.** `TestSnapshotsOfDamagedDisk`, `TestRestoreFromDamagedSnapshots` and the storage faults of `TestModel` in `internal/replica`. All fail at 8a274e8.
