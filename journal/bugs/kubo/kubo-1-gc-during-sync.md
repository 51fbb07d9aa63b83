# KUBO-1: a sync during `repo gc` removed the keys of MFS files

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** After a `files write` and a `repo gc` during one sync, 506 of 506 keys of an unchanged directory were gone.

**Cause.** The walk of the old MFS root met a collected node, and skipped it like content that was never fetched.

**Fix.** The current roots are walked again until a pass skips no further block; after eight passes the listing is incomplete. Holding the pin lock was rejected, because a waiting collection
then blocks all imports. Requiring an unchanged root was rejected, because a busy MFS with remote content would never complete a sync.

**Cost.** The pins are read at least twice; no node is. Not measured.

**Test.** `TestListingSurvivesGarbageCollectionOfOldMFSNodes`.
