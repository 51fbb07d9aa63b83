# CALL-26: moving a dataset never ended if one of its blocks was taken down

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The runbook's `until keysweep verify` failed for ever.
- **Cause.** `verify` checks every block of the file, and the new node never announces a denied one.
- **Fix.** The runbook passes `--skip-denied`. It is not the default, because a denied block is a true reason why a client cannot fetch a file.
- **Cost.** One flag, and one listing of the denials.
- **Test.** `TestVerifyCanSkipDeniedKeys`.
