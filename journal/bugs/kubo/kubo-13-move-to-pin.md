# KUBO-13: content that moved from MFS to a pin lost its keys

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** 202 of 203 keys were removed by a sync during the move.

**Cause.** The pins were read before their long walk, and the MFS root after it.

**Fix.** All roots are read together, and again in a second pass.

**Cost.** That of [KUBO-1](kubo-1-gc-during-sync.md).

**Test.** `TestListingHasContentThatMovesFromMFSToAPin`.
