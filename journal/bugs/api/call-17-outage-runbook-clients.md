# CALL-17: the runbook for an outage of the bucket left clients failing

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After the restart without `--bucket`, commands with both addresses exited with 2.
- **Cause.** A command with several addresses refuses a node without a bucket, and the runbook lacked the step that changes the clients.
- **Fix.** The runbook has that step. The code is unchanged.
- **Rejected on paper.** Using the only node that responds: if the addresses are those of independent nodes and one is down, a `sync` would replace the wrong node's keys.
- **Cost.** The operator changes the clients twice.
- **Test.** None for the text. `TestClientRetriesThroughFailover` covers the refusal of nodes that are not replicas.
