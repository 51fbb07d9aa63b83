# PLAN-44: three leads that showed no wrong answer

**Found by** independent testers (models), from the code.

- **An unverified node reports its ledger's coverage.** After a start it makes no visit, so it is offline and reports -1 (`TestRestartedNodeReportsNoCoverageWhileUnverified`).
  After a pause it reports the ledger's for one lookup, which is true of its saved keys. That case has no test.
- **A wait for `--max-bandwidth` delays the detection of an outage.** Only while a query waits; the outage is confirmed within 3 s after that (`TestWaitForBandwidthDelaysOutageDetectionOnlyUntilItEnds`).
- **A restart makes released keys established, so their status skips `HasConverged`.** Read, not tested: the ledger has a key only after its candidates have answered, and receipts of chunks that overtook discovery are not saved.
  The exception is the limit of [PLAN-41](plan-41-key-sent-without-lookup.md).
