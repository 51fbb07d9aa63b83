# KUBO-14: a pin under a second codec hid a DAG

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** With a manifest pinned as `json` and as `dag-json`, the keys below it were removed.

**Cause.** Visited blocks were remembered by multihash, but their links depend on the codec.

**Fix.** They are remembered by codec and multihash.

**Cost.** 4 more bytes for each visited node.

**Test.** `TestListingFollowsEachCodecOfABlock`.
