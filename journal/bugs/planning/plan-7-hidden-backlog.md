# PLAN-7: a restart or a remove hid the backlog

**Found by** an independent tester (a model) of the capacity.

**Symptom.** After a restart `backlog.records` was 24 for 137,000. With removes beside provides, the coverage was 0.33 for 0.02.

**Cause.** The ledger lacked the released records that each peer had yet to get, and added keys were derived from the net count of a bucket.

**Fix.** A peer's record saves that count, and the keystore's subscription counts additions by bucket.

**Cost.** One optional ledger field, and one counter for each bucket. Speed was not measured. Resent keys count in the backlog.

**Tests.** `TestBacklogOfReleasedKeysOutlastsARestart`, `TestDeletionsCancelNoAdditionsInTheBacklog`.
