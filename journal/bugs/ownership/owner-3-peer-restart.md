# OWNER-3: a restart of `keysweep peer` erased the witness

**Found by** an independent tester (a model) of the lookup peer.

**Symptom.** After a rolling restart of five peers, an old disk announced 20 denied keys, and its renewals deleted the records of 200 later ones.

**Cause.** The DHT kept its values in memory.

**Fix.** Each value is also synced to a file in `values/` before the reply. A second Pebble database would have needed its own recovery from write errors, for a few thousand small records.

**Cost.** Two fsyncs for each PUT_VALUE, and a limit of 65,536 values, so that peers cannot fill the disk. Not measured.

**Test.** `TestOldDiskConfirmsNothingAfterRestartOfThePeer`. Its first version passed without the fix, because a stock peer of the fixture also held the witness.
