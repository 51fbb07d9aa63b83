# KB24: a damaged plugin store stopped Kubo from starting

**Found by** the plugin's author (a model), as a documented limit. The other part of KB24 is [an outage of the bucket](../bucket/kb24-bucket-outage.md).

**Symptom.** Kubo's gateway and Bitswap stayed down until the operator ran `keysweep repair`.

**Cause.** A repair can lose denials, which nothing could restore, so it was left to the operator.

**Fix.** The denials now have [a copy](kubo-10-restored-backup-stays-stale.md). If it is intact, the plugin runs the repair itself, restores the denials, and announces
after the first sync has removed any revived keys. Without the copy, or if the repair fails, the start fails as before.

**Failed attempt.** At first the repaired keystore's denials were merged with the copy. An independent tester (a model) showed that a lost log segment then undid an allow.
After this repair the copy alone decides (`TestCopyUndoesDenialThatARepairHasRevived`).

**Cost.** That start takes as long as the repair. The damaged files stay on the disk until the operator deletes them.

**Test.** `TestPluginRepairsDamagedKeystoreAndKeepsDenials`. `TestPluginNamesDamagedFileAndStartsAfterRepair` now deletes the copy first, and keeps all its assertions.
