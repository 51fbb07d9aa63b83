# KUBO-19: the adapter's first listing undid a confirmed `Remove`

**Found by** an independent tester (a model) of the adapter and the plugin.

**Symptom.** 27 of 28 keys that were removed during the first listing were saved again, and announced.

**Cause.** The first 100,000 listed keys, and those of an incomplete listing, were saved by a provide, which wins over an earlier removal.
[KUBO-4](kubo-4-deleted-blocks-announced.md) had fixed that for the plugin only.

**Fix.** The first keys are saved by a sync that ends with an error, which only adds, and over which a removal wins. An incomplete sync already adds its keys, so the second listing after it is gone.

**Cost.** Setting a key source costs one comparison with the saved keys, which is a scan of the keystore. A backlog delays the first full sync by up to one more minute.

**Test.** `TestRemoveDuringFirstListingWins`.
