# OWNER-26: `reseed` uploaded a backup of 191be65

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The node then started as a current one, and announced 100 keys that were removed after the backup.

**Cause.** `reseed` opened the keystore without [the check for such a backup](owner-7-format-one-backup.md), and so also erased its sign.

**Fix.** It runs the same check as `serve`.

**Cost.** None.

**Test.** `TestBackupOfFormatOneDoesNotReseed`.
