# CALL-19: a piped `dataset add` failed beside another write of its name

- **Found by** an independent tester (a model) of the fixes.
- **Symptom.** The command failed after 30 s behind another write of its name, or if its producer paused for 20 s while one waited. A pipe cannot be read again.
- **Cause.** The timeouts of [CALL-8](call-8-removal-behind-upload.md) applied to every pair of writes, although additions commute.
- **Fix.** Consecutive additions share the lock of their name, and take turns for each commit. An upload from a pipe sends `Keysweep-Long-Wait: true`, with which it waits for its turn for 1 h.
- **Rejected on paper.** Sending a pipe as separate, repeatable batches would create the dataset again after a confirmed removal.
- **Limit.** An upload that is silent for 20 s still fails if it holds up a replacement, or is one and holds up any write. The order of arrival allows only that or an unbounded wait, and a replacement would drop the addition's keys anyway.
  Without the abort, one stalled client blocks its dataset for an hour, which is CALL-8. A replacement that overtook the stalled call could not apply its [shrink guard](../input/input-16-guard-before-earlier-calls.md), which needs
  that call's key count, and an addition behind a stalled replacement would have to write to both generations. Neither was built: the abort is reported, and loses no confirmed key.
  `TestPausedUploadIsNotAbortedBesideReplacement` is an expected failure.
- **Cost.** One read of the catalog for each batch of an addition; not measured.
- **Tests.** `TestAdditionsRunConcurrentlyButNotPastReplacement`, `TestPausedAdditionNeitherDelaysNorYieldsToAnotherAddition`, `TestUploadWithLongWaitHeaderOutlastsSlowReplacement`, `TestOnlyPipedUploadAsksForLongWait`.
  In `TestStalledDatasetUploadsYieldToOtherCalls` the waiting call is now a replacement, because an addition no longer waits.
