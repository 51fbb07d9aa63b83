# PLAN-22: an address that is changed back after a kill is not sent (open)

**Found by** an independent tester (a model).

**Symptom.** A node ran for 3 s with a wrong `--announce-addr`, was killed, and restarted with the earlier one. 20 s later, 8 or 9 of 14 holders lacked that address.
By the code an audit restores a gateway's address within a grace; that was not measured.

**Cause.** Records with a new address are sent before its digest is checkpointed, and a restart trusts the saved digest.

**Why it is open.** There was no time to fix and test it.

**Expected failure.** `TestAddrsRevertedAfterACrashAreSent`.
