# CALL-7: commands reported only their last attempt

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** Through a failover, `dataset remove` removed 400,000 keys and exited with 3, "no such dataset". After Ctrl-C, `remove` printed 0 keys with 50,000 removed.
- **Cause.** Both took a request without a response for one without an effect.
- **Fix.** With several addresses, `dataset remove` first lists the datasets. A 404 after an interrupted attempt is a success if the dataset existed.
  A batch without a response is named in the error, with its size. A command that repeated a write notes that its counts may be too low.
- **Rejected on paper.** Waiting for the batch after Ctrl-C would hang on a node that does not respond.
- **Cost.** One listing of datasets for each `dataset remove` with several addresses; not measured.
- **Tests.** `TestRepeatedDatasetRemovalReportsTheWholeCommand`, `TestInterruptedBatchIsReportedAsPossiblyApplied`.
