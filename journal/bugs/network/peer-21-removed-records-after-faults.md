# PEER-21: lookup peers kept records of removed keys after faults

**Found by** an independent tester (a model) of the connectors, at commit 8809536.

**Symptom.** Two daemons ran against 24 lookup peers, some of release 191be65, through 75 kills, pauses, wipes and restarts on an old disk.
After an interval and two graces, the peers held 90 records of the 1,340 removed keys. All 5,260 saved keys were findable.

**Cause.** A repeat of that run left no record, so the code was read for every order in which a batch peer keeps one. Which of these the run met is unknown; the first fits best.

1. A resend, after a failed audit or a start with another interval, deleted nothing, and it postponed the next renewal by up to an interval.
2. A plain renewal ended with a comparison only if a key was removed since the range was last sent. That missed an old disk that passes its audits, and any range that had been resent since the remove.
3. A plain renewal whose comparison failed counted as complete. So did one that needed no visit, because its range had no key in a bucket that has some.
4. A lookup peer accepted connections before it had registered its protocols. A node remembers a refused batch stream for 7 days, and renews such a peer with stock frames.

**Fix.** For one record TTL after a remove, the positions that a batch peer acknowledges without a digest or a comparison are *unpruned*. They are checkpointed, and get a comparison of their own
at the lowest rank, normally in the same visit. For that TTL every plain renewal compares too. The time of the last remove survives a dropped ledger. A lookup peer refuses connections until it serves both protocols.

A further tester (a model) showed that a dropped ledger also hid the ranges without a saved key, which no resend covers. The positions of every dropped entry are now unpruned too
(`TestDroppedLedgerDeletesRemovedKeysWithoutASavedKey`).

**Rejected.** A comparison at the end of each chunk of a resend: its time would hide the peer's rate, which sizes the chunks. Repeating a failed comparison without a limit: its backoff would delay the peer's records, so it is left to the next renewal.

**Second attempt.** A node without any ledger checkpoint, as after `keysweep repair`, did not know of earlier removes: in `TestResendWithoutACheckpointDeletesRemovedKeys` its peers kept all 1,000 records.
A start with commits and no checkpoint now counts as a remove, as commits after the last checkpoint already did.

**Limits.** A peer that is no longer among a key's holders gets no renewal, so its record expires, as at a stock peer. Visiting former holders would cost a dial for each, to delete records that a lookup reaches only
after the 20 closer peers. Without a checkpoint the node also does not know which positions without a saved key a peer once had.

**Cost.** Within a TTL of a remove or of a crash, one comparison for each first transfer to a batch peer, also to a newcomer that has nothing to delete. [PEER-4](peer-4-removed-keys-stay.md) has its size, which grows with the backlog.

**Tests.** `TestResendToABatchPeerDeletesRemovedKeys`, `TestPlainRenewalDeletesRemovedKeysOfAnOldDiskThatPassesAudits` and `TestFailedComparisonIsRepeatedBeforeTheNextRenewal`, each of which fails without the fix,
and `TestPeerAcceptsNoConnectionBeforeItServesItsProtocols`.
