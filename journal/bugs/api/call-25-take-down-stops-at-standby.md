# CALL-25: the take-down runbook stopped at the first standby or stopped node

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Later nodes of the fleet kept announcing the content, and `takedowns.txt` was not written, so a restore would announce it again.
- **Cause.** Under `bash -e` the loop ended at the first error, although the page called two kinds of error normal.
- **Fix.** The loop skips a standby, goes on after a failure, records the denials of each node that took them, and fails at its end with the nodes that did not.
- **Failed attempt.** The first version skipped every standby. Another independent tester (a model) ran it during a failover, when both nodes of a pair are standbys, and it succeeded without a denial.
  A standby now counts only if a node with its peer ID took the denial.
- **Cost.** Two more requests for each node.
- **Test.** `TestTakeDownRunbookReachesEveryRunningNode`, with a stand-in for the command. The tester's script runs it on real daemons.
