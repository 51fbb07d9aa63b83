# OWNER-13: a returning machine ignored its successor

**Found by** an independent tester (a model) of the core.

**Symptom.** A machine was replaced from its identity file after its witness had expired. When it returned, it announced 200 of 200 denied keys, and could make the successor stale.

**Cause.** The successor counted from 0, and only a higher version was a rival.

**Fix.** Each series of versions that begins without a witness gets a random lineage. A disk records the last 64 that it continues, and is `superseded` by any other.

**Cost.** One more optional field in the witness and in `ownership`.

**Test.** `TestOldMachineYieldsToSuccessorWithLowerVersion`.
