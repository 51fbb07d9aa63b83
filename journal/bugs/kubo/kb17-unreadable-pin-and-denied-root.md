# KB17: an unreadable pin stopped all removals, and Kubo announced denied roots

**Found by** the plugin's author (a model), as documented limits.

## An unreadable pin

**Symptom.** While one pinned block was missing, no sync removed a key, not even one on a denylist. After a change of strategy the node announced nothing.
An independent tester (a model) showed the same silence after an upgrade from 191be65, which recorded no strategy, with one pin of `dag put` that links to an absent block.

**Cause.** The listing was incomplete, and such a sync only adds.

**Fix.** As soon as a listing fails, the plugin removes the saved keys that a denylist blocks. At first it did so after the sync, which a backlog delayed, as an independent tester (a model) showed.
After a change of strategy,
a second sync that meets a missing or damaged block skips it, removes all unlisted keys and starts the announcing. It still reports the block, and is
retried, so the keys below it return with the block. Other errors, such as a denied permission, skip nothing.

A lost chunk of a UnixFS file no longer makes a listing incomplete. Its parent records its size and that of its data, and if the first is exactly
that of a node with only this data, it has no links (`TestOnlyALostBlockThatMayHaveLinksStopsRemovals`). Most blocks of files are such chunks.
At first that also hid a failed lookup of an intact chunk, whose key was then removed, as an independent tester (a model) showed (`TestFailedLookupOfAChunkMakesTheListingIncomplete`).

**Second attempt.** The lost block may link to any stored block, and Kubo keeps links nowhere else, so the listing alone cannot show that a key has left the strategy. The unpin can.
The plugin appends each unpinned root, and each listed root of MFS, to `keysweep/former-roots`, which a complete listing empties. After an unreadable block, the listing walks those roots, and the sync keeps every saved key except
those that only they reach. It goes through the ordinary sync, so a pin that is added meanwhile wins. A stale, damaged or waiting node skips this, because a sync without an error would end that state.

Rejected on paper: freezing the unlisted keys at the first incomplete listing, which keeps whatever was unpinned in the same interval as the loss.

**Open.** A key that is both in unpinned content and below the lost block is removed until that block returns. For that reason the old root of `pin update`, which shares most blocks with the new one, is not recorded.
Nor are unpins under stock Kubo, or files that came and went in MFS between two listings.

**Cost.** A scan of the keystore after each incomplete listing, if there is a denylist. After a change of strategy, the keys below the block are removed, where before they were saved and not announced.

**Test.** `TestIncompleteListingRemovesKeysOnDenylist`, `TestKeysOnDenylistAreRemovedBeforeAnIncompleteSyncAdds`, `TestOnlyANewStrategySkipsABlockThatStaysUnreadable`,
`TestPluginAnnouncesBesideUnreadablePinAfterChangeOfStrategy`, `TestUnreadablePinDoesNotStopOtherRemovals`, `TestPluginKeepsKeysOfIntactPins`.

## A denied root

**Symptom.** With Kubo's default settings, `add`, `dag import`, `pin add` and `pin update` announced a denied root.

**Cause.** They send the root through Kubo's own DHT client. On a stale node, `routing provide` did so too, because a failed lookup of the denial counted as none.

**Fix.** These commands get a copy of the node whose DHT client checks the denial first, and a failed lookup refuses. Replacing the client in the node's
dependency graph was rejected: `stats dht`, `version check` and the routing API assert its type.

**Cost.** With `--fast-provide-wait`, an import of a denied root, or on a stale node, can fail after its blocks are stored.

**Test.** `TestPluginKeepsKuboFromAnnouncingDeniedRoot`.
