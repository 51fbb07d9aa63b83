# OWNER-1: a partial partition disabled the witness

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An old disk that reached only its bootstrap peer for 2 s confirmed 90 of 90 provides and announced 200 of 200 denied keys. A running node ignored a take-over after such a partition had healed.

**Cause.** A lookup with one answer counted as a read, replaced the holders, and was not repeated for an hour.

**Fix.** A read is conclusive only with a quorum of the closest peers (`internal/ownership/quorum.go`). An inconclusive one is repeated within a heartbeat, keeps the saved holders, and shows no silence. A restarted daemon waits for a conclusive read. Its cost is in [KB1](kb1-calls-before-the-witness.md).

**Alternatives**, reasoned about and not built:

- A majority of the 20 closest named peers alone is never reached where most peers are undialable. The saved holders, which all answered once, are a second electorate.
- A majority alone can miss the 4 heartbeat peers, and the other 16 have a witness that is up to an hour old. One of the 4 must answer.
- Replies alone make a restarted bootstrap peer with an empty table look like a network of one. With fewer than 20 named peers, the seeds count too.
- A strict majority stops a network of two peers with one down. Half suffices to start, and a claim needs more, so the two still intersect.
- A mass departure and a partition give the same answers. Without a timeout the first would silence a current disk until the routing tables are clean, so a converged minority counts after 5 minutes. That leaves a case of [KB9](kb9-old-disks-without-evidence.md).

**Cost.** A node without a quorum repeats its lookup every 10 s. Not measured.

**Test.** `TestOldDiskIsSilentUntilConclusiveRead`, `TestRunningNodeNoticesTakeOver`; for availability `TestCurrentDiskReachesConclusiveRead`.
