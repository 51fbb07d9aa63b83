# CALL-20: a sync restarted after a reseed, and undid the calls of the outage

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** An outage of the bucket interrupted a sync. The node took provides and removes without the bucket and reseeded it. `restart=true` then succeeded, and the sync undid those calls.
- **Cause.** Only a store with a bucket deletes [the marker](call-2-sync-restart.md) that allows a restart, and the seed copied it to the new history.
- **Fix.** Seeding deletes the marker.
- **Cost.** No sync restarts across a reseed.
- **Test.** `TestSyncDoesNotRestartAfterCallsWithoutTheBucket`.
