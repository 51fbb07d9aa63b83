# OWNER-41: a resumed disk trusted its old ledger

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A replacement machine ran with 1,900 of 2,000 keys, and its renewals made batch peers delete the other 100. The original was then synced and resumed.
`provide --wait` succeeded for those 100 keys, coverage was 1, and `verify` found none.

**Cause.** The end of staleness kept the ledger, which described peers that another process of the same peer ID had changed.

**Fix.** The ledger of every network is discarded and checkpointed before the claim is saved, so a crash leaves either a stale node or an empty ledger. That covers `resume`,
a sync, the round after a sync, a take-over by an unverified node and the winner of two twins. A failover in a bucket keeps the ledger, which is the previous owner's.
Chunks in flight create no entry, and batch peers still delete the removed keys of the discarded positions.

**Rejected.** `ResendAll` only backdates the entries, which count as holders until they expire. The wrong answer would have lasted for the whole resend.

**Cost.** Such a node sends every record again, also after `resume --take-over` at a restart without peers. A stale node with a full disk cannot resume until it has space.

**Variant.** An independent tester (a model) of the fix let a running machine renew in the 10 s after `resume --take-over`, which deleted 100 keys that the successor had just sent.
After such a take-over the node now discards its ledger a second time, once the other machine's silence period has passed. The ownership state keeps that duty across a crash. It costs a second resend.

**Still open.** Until that second discard, key status can be wrong. A machine that reads the new witness later, as after a partition, or a failover in a bucket before the discard,
leaves the repair to audits and slots. Refusing key status for the whole period was not tried. The successor cannot observe when the other machine stops, because peers keep only the higher witness.

**Test.** `TestEndOfStalenessDiscardsLedgerOnDisk`, `TestLedgerIsDiscardedBeforeStalenessEnds`, `TestFailoverKeepsLedger`, `TestDiscardedLedgerResendsKeysAndDeletesRemovedOnes`,
`TestLedgerIsDiscardedAgainAfterTakeOverOfRunningMachine`, and the expected failure `TestTakeOverConfirmsNothingWhileThePreviousOwnerSends`.
