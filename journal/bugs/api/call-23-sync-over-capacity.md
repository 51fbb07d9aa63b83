# CALL-23: over capacity, the library's `Sync` removed nothing

- **Found by** a developer (a model), who read the fix of [KUBO-20](../kubo/kubo-20-waiting-sync-blocks-removals.md).
- **Symptom.** With more new keys than the node could take, `Sync` failed with `ErrCapacity` and left every unlisted key announced. The adapter removes only through
  `Sync`, so an application that had outgrown its node announced deleted content for good.
- **Cause.** `Sync` removed first only if its result fitted the node. Otherwise it added first, and ended at the refusal.
- **Fix.** `Sync` always removes first, as the plugin's syncs do ([KUBO-5](../kubo/kubo-5-removals-wait-for-additions.md)). `SyncKeys` and the API are unchanged, because their callers can remove keys directly.
- **Cost.** A `Sync` that fails with `ErrCapacity` has made its removals.
- **Test.** `TestSyncThatExceedsTheCapacityMakesItsRemovals`.
