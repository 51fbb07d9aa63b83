# CALL-24: a slow addition overwrote the version of a later one

- **Found by** an independent tester (a model), who read the fix of [CALL-19](call-19-piped-addition-fails.md).
- **Symptom.** After two overlapping additions, the dataset had the version of the one that started first. If that one failed, it erased the version of the confirmed one.
- **Cause.** Additions run concurrently because their keys commute, but every batch also wrote the version, which does not.
- **Fix.** A commit marks the earlier calls that still run. Their batches keep the stored version, so it is the one that the order of arrival gives.
- **Cost.** None.
- **Test.** `TestVersionIsThatOfTheAdditionThatStartedLast`.
