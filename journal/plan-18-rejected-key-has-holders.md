# PLAN-18: peers that rejected a key were its holders

**Found by** an independent tester (a model) of the announcer.

**Symptom.** blake2b-256 keys on js-libp2p servers read as findable, and no server had them.

**Cause.** The sender acknowledges a rejected key so that the transfer goes on, and the ledger has no entry for single keys.

**Fix.** Key status leaves out the peers whose profile shows that they reject the hash function, and [audits](plan-19-rejected-key-fails-audits.md) lower the coverage. **Still open:** profiles are not saved, so after a restart the status is wrong until the key is sent again.

**Cost.** A cache read for each holder; not measured.

**Tests.** `TestPeerThatRejectsAKeyIsNoHolder`, whose last part is an expected failure.
