# KUBO-32: beside an unreadable pin, saved keys counted as unsaved

**Found by** an independent tester (a model) of the adapter and the plugin.

**Symptom.** After a sync had saved all refused keys, `CIDs not saved` kept its value and the node was not keeping up, for as long as one pinned block was missing.

**Cause.** Only a sync without any error reduced the count.

**Fix.** So does one whose only error is an unreadable block, and during which no key was refused and the keystore had no disk error.

**Cost.** A refused key below that block is no longer counted. `Last sync` and its metric report the block, as for the other keys below it.

**Test.** `TestSyncBesideAnUnreadableBlockEndsTheCountOfUnsavedKeys`.
