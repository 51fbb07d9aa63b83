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

**Second attempt.** Two cases remained.

- A stale drill took the identity by a restart, once its heartbeats had overtaken the owner's log. Indexes cannot tell two copies apart, so the witness now names its publisher's claim with that entry's nonce. Claims are never pruned,
  and a reader whose bucket lacks that one is on another copy. Requiring an operator's generation to end the staleness was rejected on paper: a standby with a later witness rightly ends it without one.
- A drill that made a commit before the owner's next heartbeat kept the identity. Either node has then confirmed calls for seconds, so the owner now wins if it had read itself as the owner within the last 40 s. An owner that was cut off
  for longer still yields, because the copy may be a promoted one with days of calls. The first build left the drill without a word about its calls, since its own reads had confirmed it; its stale message now covers its whole term.

**Limit.** A drill that starts while the owner is stopped or cut off takes the identity, and the owner can then need `keysweep resume`.

**Cost.** About 100 bytes in the witness, and one read of the bucket at a failover. A node on a bucket that was restored from an older copy is stale even if only heartbeats are missing, unless the last owner stopped cleanly. An owner that takes the identity back sends its records again.

**Tests.** `TestNodeOnCopyOfBucketDoesNotTakeTheIdentity`, `TestCopyOfBucketTakesTheIdentityIfNoCallIsLost`, `TestRestartOfOwnerLeavesNodeOnCopyOfBucketStale`.
`TestDrillWithACommitLeavesTheIdentityToTheRunningOwner`, `TestRestartOfStaleDrillLeavesTheIdentityToTheRunningOwner`, `TestOwnerThatWasCutOffLeavesTheIdentityToACopyWithCommits` and `TestLeaseTellsTheClaimsOfItsBucketFromThoseOfACopy` cover the second attempt.
