# KUBO-28: a sync omitted blocks that were deleted and added again

**Found by** an independent tester (a model) of the adapter and the plugin.

**Symptom.** Under `pinned`, `repo gc` deleted a file in the minute before a periodic sync, and it was then added with a pin. The sync succeeded without saving its chunks.

**Cause.** A sync starts a minute before it lists, and a removal during it wins over the listing, even over a later one. Kubo provides no chunk under that strategy.

**Fix.** The plugin remembers the keys that it removes during a sync. It provides those that the sync then lists, if their blocks are still stored. A refusal fails the sync, which is retried.

**The converse.** The same tester imported a block in that minute and then put it on a denylist, and the sync kept its key. A listing now ends by removing the keys that a denylist has kept out of it.
At first that also removed a key that was allowed and provided during the listing, as a further tester (a model) showed, so each is tested again (`TestSyncKeepsKeyThatIsAllowedAndProvidedDuringItsListing`).

**Cost.** One removal for each sync that meets a blocked key. A 16-byte digest in a map for each block that is deleted during a sync, until its end.

**Test.** `TestSyncSavesBlockThatWasDeletedAndAddedAgainBeforeItsListing`, `TestSyncRemovesKeyThatIsProvidedAndThenBlockedBeforeItsListing`.
