# KUBO-35: a denylist rule for a directory in MFS failed every sync

**Found by** an independent tester (a model) of the plugin.

**Symptom.** Unpinned content stayed announced, and no key of MFS was listed.

**Cause.** To compute the root of MFS, Kubo adds each cached directory to its DAG service again, which refuses a blocked one.

**Fix.** After that refusal the listing waits 5 s, longer than Kubo delays the publication of a flushed change, and walks the root that Kubo has published to the datastore.
Letting MFS add the blocked directory was rejected, because it would weaken Kubo's content blocking.

**Cost.** In that state a sync takes 5 s longer, and omits what was written with `--flush=false` and not flushed since.

**Not changed.** While a command fetches a missing child of a cached directory, the listing waits for that directory's lock, as Kubo's own commands do. The published root cannot replace that wait, since it may lack writes that Kubo will keep.

**Test.** `TestListingIsCompleteBesideABlockedMFSDirectory`.
