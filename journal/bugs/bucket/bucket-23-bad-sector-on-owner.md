# BUCKET-23: an owner with a bad sector kept the lease

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Beside a healthy standby, the owner failed every denial of a key in that block. After a failover, its successor reported the keys as findable, although they were never sent.

**Cause.** Only damage and failed writes ended the ownership. Announcing [skipped the sector](../keystore/store-10-bad-sector-announcing.md), and the ledger was replicated without the list of skipped ranges.

**Fix.** A replicated store skips nothing, and a read that fails with `EIO` ends the ownership. The node then reads all of its tables, and restores them from the bucket if that fails too.

**Cost.** One transient read error causes a failover, or on a single node a pause as long as a read of the keystore. A single node without space for the restore announces nothing.

**Test.** `TestOwnerWithBadSectorYieldsAndRestoresItself`.
