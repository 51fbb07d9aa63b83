# BUCKET-4: a diverged disk skipped the bucket's commits

**Found by** an independent tester (a model) of replication. The bucket lost the owner's last entries, and another node made commits with the same numbers. The first node
returned and took over without 1,000 provided keys and 100 denials that the bucket had.

**Cause.** The disk's position is saved every 5 s. Commits after it were matched by number alone.

**Fix.** Raft's log matching. Each claim and each start without the bucket begins a term with a random ID, which the checkpoint records before the term's first commit.
Snapshots carry the list, and the claims after the latest one continue it. Two sides are equal up to a commit if the same term wrote it.

**Options that were reasoned about, not built.** Comparing the content of the last commit fails once that entry is pruned, and accepts a diverged disk if a client repeats
its last call on the new owner. Reading all claims since the disk's own is wrong, because a void claim at a pruned index looks like a real one.

**Cost.** `CHECKPOINT` and snapshots have one more optional field, of at most 128 terms; no format number changes. A start lists the log since the latest snapshot.
A disk of 8a274e8 has no terms. If a claim lies between its position and its last commit, it is restored and kept under another name, since it may or may not have diverged.

**Tests.** `TestOlderBucketReplacesNoCommit` and the storage faults of `TestModel` in `internal/replica` fail at 8a274e8. `TestReleasedBucketRestoresWhole` and
`TestDivergedReleasedDiskIsKeptAndSkipsNoCommit` use a bucket and a disk that 8a274e8 wrote.
