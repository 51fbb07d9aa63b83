# PLAN-45: audits missed the records that a crashed server lost (one case is open)

**Found by** an independent tester (a model) of the announcer.

**Symptom.** After 24 stock servers were killed and restarted with their disks, 3 to 12% of the keys had under 15 holders, at a coverage of 1. Some still had after 3.5 graces.

**Cause.** Such a server keeps its last records, up to 255, in memory. All lose the same keys, and an audit for a random key passes.

**Fix.** The node saves the position of each peer's last record. Every third audit asks for it, if nothing was sent since the previous one, and so does the first after a failed visit.
Once one is missing, every peer's next audit does. A missing record causes the usual resend.

**Option not built.** A second query in each audit adds 11 for each peer and interval, and `sweep` allows 20 in all.

**Cost.** No query. A third of the audits no longer ask for a random key. A crashed peer is sent all of its records.

**Still open.** The loss stays hidden until the key's slot if the peer gets further records first and no visit has failed, if its last key was removed, or if visits are scarce.
The tester's script passed once, with failed visits, and failed once: a slot's renewals followed the crash, and 27 of 2,060 keys were unfindable after 3.5 graces.
Also auditing the last record from before a later transfer passes the expected failure, but a first version left keys unfindable in the script, and it was not merged.
A complete fix has to audit the last record at the start of each transfer on a new connection, which costs a query a dial.

**Test.** `TestRecordsThatPeersLostFromTheirWriteBuffersAreSentAgain`; `TestLaterRecordsDoNotHideALostWriteBuffer` is an expected failure.
