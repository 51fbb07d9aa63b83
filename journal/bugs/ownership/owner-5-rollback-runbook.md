# OWNER-5: the rollback runbook lost confirmed calls

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Under load, 42 to 50 confirmed keys were lost and 34 to 36 removed keys returned.

**Cause.** The runbook listed the keys of a node that took calls, and later synced that list over newer calls.

**Fix.** The service is stopped first. Both versions run on a private API port, and the keystores are exchanged only after the sync. The original script hard-codes the old steps, so a copy runs the block of the document under the same load and checks.

**Cost.** Clients get no answer during the listing and the sync.

**Test.** `TestReleaseRunbooks/upgrade` makes calls at the last moment before the stop and at the first one after the start. systemd and `setpriv` are stand-ins there.

A model that wrote no fix made its own copy of the rollback script, which runs the document's blocks. It passed 2 of 2 runs, and the old steps still fail.
