# KUBO-26: an upgrade undid an allow of the older plugin

**Found by** the author (a model) of [KUBO-10](kubo-10-restored-backup-stays-stale.md), as a cost of that fix.

**Symptom.** After a deny, a rollback to 8a274e8, an allow and an upgrade, the key was denied again. A repair at that start would also have ended the denials of the older plugin.

**Cause.** That release does not update the copy of the denials, which each start merged into the keystore.

**Fix.** `keysweep/keystore/denials-origin` has the stamps of the copy, of the keystore's `FORMAT` and of `strategy.json`. The older plugin replaces `strategy.json` at each start,
which this one now does only for a new strategy. If that stamp alone differs, the copy is not current, and an undamaged keystore decides. In every other case the denial stands.

**Failed attempt.** The file was at first beside the keystore. An independent tester (a model) pointed out that a restore of only the keystore, in place, then looked like allows,
and that a start which failed after writing a new strategy looked like an older plugin's. That start now updates the file at once.

**Rejected by reasoning.** Trusting any keystore with a later commit: one that lost a denial to damage, which a sync has since healed, looks the same.

**Cost.** One more small file is written for each deny and allow.

**Test.** `TestAllowUnderAnOlderPluginOutlastsTheUpgrade`, `TestCopyRestoresDenialWithoutEvidenceOfAnAllow`,
`TestKeystoreThatIsRestoredInPlaceBeforeAnOlderPluginRunsGetsLaterDenials`, `TestFailedStartWithANewStrategyKeepsTheCopyCurrent`.
