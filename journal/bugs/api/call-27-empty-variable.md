# CALL-27: an empty `KEYSWEEP_BUCKET` was ignored without a message

- **Found by** an independent tester (a model) of the operator's tools, as a lead.
- **Symptom.** An operator who cleared the variable to run without the bucket got a node that still waited for the config file's bucket.
- **Cause.** An empty variable counts as unset, which no page or log line said.
- **Fix.** The daemon logs that the file overrides the variable, and the outage runbook names `--bucket=`.
- **Rejected on paper.** Letting an empty variable clear a setting would end the replication, or drop the token, of a released deployment whose template leaves it empty.
- **Cost.** None.
- **Test.** `TestEmptyVariableThatTheFileOverridesIsLogged`.
