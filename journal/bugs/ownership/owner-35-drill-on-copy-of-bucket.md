# OWNER-35: a drill on a copy of the bucket took the identity from the running owner

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An empty node started on a copy of the prefix, after which the owner had made no commit. Within 25 s the owner was `superseded`.

**Cause.** A lease counted as proof that the publisher of the witness had stopped, but each copy has its own.

**Fix.** The witness names its publisher's last log entry. If that does not precede this node's claim, and the publisher has not stopped cleanly, the node is stale.
A copy can be newer than the last publication. A witness therefore also names the claim, if that alone gave it the generation. An owner that has written that entry itself, and has all of that witness's commits, takes the identity back.

**Failed attempts.** The last entry alone failed the tester's script, whose drill claims 3 s after the copy.
Then an independent tester (a model) of the fix showed that a clean restart of the owner ended the drill's staleness, and that its higher claim made the owner look like the copy.
A witness from another copy now ends no staleness, and only a claim among a node's own entries counts as a copy of them.

**Rejected on paper.** Waiting for the previous owner's silence would delay the witness by 40 s after every crash.

**Limit.** On such a new copy, a drill that makes a commit before the owner's next heartbeat keeps the identity, because its calls would otherwise be lost.
A drill that starts while the owner is stopped takes the identity, and the owner can then need `keysweep resume`.
Another independent tester (a model) showed that a stale drill also takes it by a restart, once its heartbeats have overtaken the owner's log: after a downtime of the owner of 25 s, but not of 10 s. No fix was tried.

**Cost.** About 40 bytes in the witness. A node on a bucket that was restored from an older copy is stale even if only heartbeats are missing, unless the last owner stopped cleanly. An owner that takes the identity back sends its records again.

**Tests.** `TestNodeOnCopyOfBucketDoesNotTakeTheIdentity`, `TestCopyOfBucketTakesTheIdentityIfNoCallIsLost`, `TestRestartOfOwnerLeavesNodeOnCopyOfBucketStale`.
`TestDrillWithACommitLeavesTheIdentityToTheRunningOwner` and `TestRestartOfStaleDrillLeavesTheIdentityToTheRunningOwner` are the expected failures of the first and the last limit.
