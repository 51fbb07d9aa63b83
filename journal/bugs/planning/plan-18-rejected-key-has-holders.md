# PLAN-18: peers that rejected a key were its holders

**Found by** an independent tester (a model) of the announcer.

**Symptom.** blake2b-256 keys on js-libp2p servers read as findable, and no server had them.

**Cause.** The sender acknowledges a rejected key so that the transfer goes on, and the ledger has no entry for single keys.

**Fix.** Key status leaves out the peers that reject the hash function, and [audits](plan-19-rejected-key-fails-audits.md) lower the coverage.
A first fix read the sender's profiles, which are not saved, expire after a week and are published only when a session ends.
Each chunk now reports the rejected hash functions with its progress, and they are checkpointed with the peer's ledger.

**Cost.** An optional field in the checkpoint. A ledger of an earlier version lacks it until the key is next sent.

**Tests.** `TestPeerThatRejectsAKeyIsNoHolder`, which includes a restart.
