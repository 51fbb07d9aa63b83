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
The first fix discarded the ledger a second time after the other machine's silence period. It cost a second resend, and key status was wrong until then.

**Second attempt.** The Gate's `StateOverlapping` lets the successor confirm calls and holds its sends for that period, also across a crash. Its ledger is empty, so no key reads as findable, and nothing is sent twice. The second discard is gone.
Refusing calls for the period was rejected: they are safe, and a take-over is used when the operator cannot wait. The first record is up to 50 s later.

**Still open.** A machine that reads the new witness later, as after a partition, or a new term of a bucket within the period, leaves the repair to audits and slots.
The successor cannot observe when the other machine stops, because peers keep only the higher witness.

**Test.** `TestEndOfStalenessDiscardsLedgerOnDisk`, `TestLedgerIsDiscardedBeforeStalenessEnds`, `TestFailoverKeepsLedger`, `TestDiscardedLedgerResendsKeysAndDeletesRemovedOnes`,
`TestTakeOverSendsNothingWhileThePreviousOwnerMaySend`.
