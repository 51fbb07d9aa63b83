# CALL-2: a sync that started again after a failover undid the calls confirmed during it

- **Found by** two independent testers (models), of the clients and of the bucket.
- **Symptom.** `sync` exited with 0, removed the 500 keys provided during it, and saved the 500 removed ones again.
- **Cause.** The second attempt was a new sync, without the first one's overrides.
- **Fix.** A sync has an ID, which the owner replicates as a state entry at its start. Any owner deletes that entry before it confirms the next provide or remove,
  and the next sync replaces it. A sync starts again only if the entry still has its ID. Otherwise it fails with `sync-start-lost` and exit code 4.
- **Rejected on paper.** Comparing commit numbers misses a provide of a saved key and a remove of an absent one, which commit nothing and must still win.
  Replicating the overrides would let the sync always continue, but needs a new log format, and storage that grows with every call.
- **Cost.** Two bucket writes for each sync, of which one delays the next provide or remove. A sync fails at a failover if any key was provided or removed since its start. Speed was not measured.
- **Tests.** `TestSyncThroughFailoverUndoesNoCall`, `TestSyncRestartsOnlyIfItUndoesNoCall`, `TestSyncMarkerIsReplacedBeforeLaterCallsSucceed`.
