# KUBO-2: an upgrade or a new strategy emptied the keystore

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** On a nearly full disk, or over capacity, the node could not save its keys again.

**Cause.** Emptying the keystore was how the keys of another strategy were kept from being announced.

**Fix.** The keys stay. The file `sync-required` makes the node start with a sync, and delays all visits until that has made its removals.

**Cost.** Nothing is announced during that listing, or while it stays incomplete; [KB17](kb17-unreadable-pin-and-denied-root.md) ends that for an unreadable pin. Stats then say `first-sync`.

**Test.** `TestStrategyChangeKeepsKeysAndRequiresSync`, `TestAnnouncingWaitsForTheRemovalsOfASyncOverCapacity`, `TestPluginAnnouncesNoKeyOfPreviousStrategy`.
