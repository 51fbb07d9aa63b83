# OWNER-44: keys could not be moved if one of them was denied

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `provide --wait ... && remove` exited with 3 at every repeat, and 199 keys stayed on the old node.

**Cause.** `--wait` fails for a denied key, which never becomes findable. Only `verify` could leave those out.

**Fix.** `provide --wait --skip-denied`, which the procedure now uses. Without the flag a denied key still fails, because success says that every key is findable.

**Cost.** One listing of the denials.

**Test.** `TestProvideWaitCanSkipDeniedKeys`.
