# KUBO-4: deleted blocks were announced

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** After an offline `repo gc`, a stop during one, or a `block rm` during the first listing.

**Cause.** Only a running daemon's queue removed keys. The first listing saved its keys by a provide, which no removal overrides.

**Fix.** `sync-required` exists while a deleted block's key may be saved, so the next start waits as in [KUBO-2](kubo-2-keystore-emptied.md). A provide checks the blockstore for keys that may have been deleted since the start.

**Cost.** Such a start announces nothing until its listing ends. The file is not synced for a deletion, and stock Kubo does not write it, so a power loss or a collection by stock Kubo leaves the keys until the first sync.

**Test.** `TestMarkerRemainsOnlyIfARemovalWasInterrupted`, `TestListedKeyOfDeletedBlockIsNotSavedAgain`.
