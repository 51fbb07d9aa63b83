# PLAN-34: one start with a wrong `--bootstrap` disabled the saved peers for good

**Found by** an independent tester (a model) of the fixes.

**Symptom.** A node ran on its saved peers because its bootstrap peer was down. After one start with another bootstrap peer that did not answer, it stayed offline with the original setting too.

**Cause.** The first fix of [PLAN-6](plan-6-changed-bootstrap.md) saved the new bootstrap IDs, and the peers as disabled, before any peer had answered.

**Fix.** The ledger keeps the former IDs until a peer answers. A disabled peer is saved as it was, with one of those IDs, and is used again by a start that keeps to them.

**Cost.** One optional field for each disabled peer.

**Test.** `TestBootstrapPeerThatNeverAnswersLeavesTheSavedPeersUsable`.
