# PEER-21: lookup peers kept records of removed keys after faults (open)

**Found by** an independent tester (a model) of the connectors, at commit 8809536.

**Symptom.** Two daemons ran against 24 lookup peers, some of release 191be65, through 75 kills, pauses, wipes and restarts on an old disk.
After an interval and two graces, the peers held 90 records of the 1,340 removed keys. All 5,260 saved keys were findable.

**Cause.** Not traced. The tester suspects that the resend to a peer with an old disk omits the deletions. It was one run on a busy machine, and its control timed out.

**Fix and test.** None yet.
