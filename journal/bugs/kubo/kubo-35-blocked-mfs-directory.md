# KUBO-35: a denylist rule for a directory in MFS failed every sync

**Found by** an independent tester (a model) of the plugin.

**Symptom.** Unpinned content stays announced, and no key of MFS is listed. The sync reports the error, and removes the blocked keys.

**Cause.** To compute the root of MFS, Kubo adds each cached directory to its DAG service again, which refuses a blocked one.

**Failed attempt, reverted.** After that refusal the listing waited 5 s and walked the root that Kubo had published to the datastore.
A second independent tester (a model) showed that this lost keys: `ipfs add --to-files` never flushes, so that root lacks such imports, however old. Each sync succeeded and removed 5 of 5 keys of readable files.
The listing is now incomplete in that state, so it removes only blocked keys.

**Rejected from boxo's source, not built.**
- Walking the cached tree with `ListNames` and `Child`. `Child` fetches a missing block from the network under the directory's lock, and fails for a blocked file. The walk also misses the shards of the blocked directory's ancestors, and content that moves meanwhile.
- Letting MFS add the blocked directory would weaken Kubo's content blocking.

**Fix.** The second idea, narrowed until it weakens nothing that matters. While a listing computes the root, the refusal to add a dag-pb block that is *already stored* counts as success.
Nothing blocked is stored or served. An add of the same stored block that runs in that instant returns no error.

**Limit.** If the blocked directory's node is not stored, because the rule names a state that was never flushed, the listing still fails. `ipfs files rm -r` of the directory ends that.

**Not changed.** While a command fetches a missing child of a cached directory, the listing waits for that directory's lock, as Kubo's own commands do.

**Tests.** `TestListingIsCompleteBesideABlockedMFSDirectory` and, with Kubo, `TestPluginSyncsBesideABlockedMFSDirectory`. `TestListingBesideABlockedMFSDirectoryOmitsNoImportWithoutAnError` covers the limit.
