# KUBO-4: deleted blocks were announced

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** After an offline `repo gc`, a stop during one, or a `block rm` during the first listing.

**Cause.** Only a running daemon's queue removed keys. The first listing saved its keys by a provide, which no removal overrides.

**Fix.** `sync-required` exists while a deleted block's key may be saved, so the next start waits as in [KUBO-2](kubo-2-keystore-emptied.md). A failed deletion keeps it too, because the block may be gone. A provide checks the blockstore for keys that may have been deleted since the start.

**Failed attempt.** That check first used Kubo's cached blockstore. Kubo provides a block under the cache's lock and before the cache is updated, so an independent
tester (a model) showed a deadlock and unsaved keys after any `repo gc`. It reads the datastore instead, as does the removal, which could deadlock in the same way.
An unreadable pin also kept such a start silent for good. If the first sync fails, the node therefore looks up each saved key's block, and then announces.

**Cost.** Such a start announces nothing until its listing ends. The file is not synced for a deletion, and stock Kubo does not write it. [KUBO-21](kubo-21-deletions-without-marker.md) detects most deletions that leave no file.

**Test.** `TestMarkerRemainsOnlyIfARemovalWasInterrupted`, `TestListedKeyOfDeletedBlockIsNotSavedAgain`, `TestPluginSavesBlockThatIsAddedAgainAfterCollection`,
`TestPluginAnnouncesBesideUnreadablePinAfterOfflineDeletion`.
