# CALL-18: a sync or a dataset write waited for the witness before it started

- **Found by** the author (a model) of the other CALL fixes, by reading. No release had the bug.
- **Symptom.** On a node that had not read its witness, `POST /v1/sync` started up to 15 s after its arrival, so calls confirmed meanwhile did not win over it. A removal overtook a dataset write in the same way.
- **Cause.** The wait for the witness preceded the sync's start, and the queue of the dataset's name.
- **Fix.** The wait runs when the keystore first asks for keys.
- **Cost.** A sync that waits for the witness excludes other syncs.
- **Test.** `TestStreamingCallsStartBeforeTheyWaitForTheWitness`.
