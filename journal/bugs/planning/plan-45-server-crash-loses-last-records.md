# PLAN-45: audits missed the records that a crashed server lost (some cases are open)

**Found by** an independent tester (a model) of the announcer.

**Symptom.** After 24 stock servers were killed and restarted with their disks, 3 to 12% of the keys had under 15 holders, at a coverage of 1. Some still had after 3.5 graces.

**Cause.** Such a server keeps its last records, up to 255, in memory. All lose the same keys, and an audit for a random key passes.

**Fix.** The node saves the position of each peer's last record. Every third audit asks for it, if nothing was sent since the previous one, and so does the first after a failed visit.
Once one is missing, every peer's next audit does. A missing record causes the usual resend.

Further records hid the loss from those audits: in one run of the script a slot's renewals followed the crash, and 27 of 2,060 keys were unfindable after 3.5 graces.
A crash always ends the connection, so the first transfer on each connection now begins with a query for the last record, also where visits are scarce. The connection's ID decides, because another component may have dialled.

- Only a record that the peer did not hold before counts as the last. The older copy of a renewal or of a record for new addresses is on its disk, and would pass.
- The same holds for a key that was resent or saved again, as a second tester showed. The node remembers the last 65,536 or more of those until it restarts, and prefers any other record.
- The sender resumes a chunk after a redial, which hid a quick restart from that tester's `--wait`. Such a chunk is now followed by a query for the last record before its last redial. If the visit fails first, the next transfer begins with that query (`TestTransferThatFailsAfterARedialLosesNoKey`).
- The last records of eight chunks are kept, in case keys are removed. P3 forbids a query for a removed key.
- If the last key of a transfer of new keys is removed, one of the 16 before it stands in for it for an interval, unless the node restarts (`TestCrashLosesNoKeyAfterTheLastOfATransferWasRemoved`).
- The ledger covers neither a lane key nor the last position of a failed chunk, so a recent record is audited without it.
- After a chunk of 256 records the earlier ones are on disk. Renewals of a large, constant set therefore cost no query.

**Failed attempts.** Auditing the record from before a transfer at the next regular audit costs no query, but each further transfer adds such a record. It left 5 to 13 keys unfindable in the script.

Counting each failed check as a departure raised the peak churn of `dropping-peers` from 0.04 to 0.12, above its bound of 0.1. It now counts only with a sign of a restart.

**Option not built.** A second query in each audit adds 11 for each peer and interval, and `sweep` allows 20 in all.

**Cost.** One query and round trip for a transfer on a new connection. Queries for each peer and interval rose from 53.1 to 57.7 in `virtual/churn` with 1,000 peers, and from 125 to 202 in `dropping-peers`, which has a trickle of keys.
A third of the audits no longer ask for a random key. A crashed peer is sent all of its records.

A resend ends with records of which most are on the peer's disk, so a second crash passed the check. A key that was saved again, but had reached no disk, was not checked either.
The node now keeps such a record, the lost one or the repeated one, beside the last, and asks for it in a second query. Keeping the highest of the lost chunks' last records failed: that of a large chunk is often on disk.

**Still open.** The loss stays hidden until the key's slot if the last key of a large chunk was removed and its stand-in is on disk or removed too, if visits are scarce and no transfer follows, or if a second crash takes only keys of earlier chunks.

**Tests.** `TestRecordsThatPeersLostFromTheirWriteBuffersAreSentAgain`, `TestLaterRecordsDoNotHideALostWriteBuffer`, `TestTransferAfterACrashChecksTheLastRecord` and `TestCrashDuringATransferLosesNoKey`.
`TestSecondCrashAfterAResendLosesNoKey` and `TestCrashLosesNoKeyThatWasRemovedBeforeItWasSent` cover the second query.
