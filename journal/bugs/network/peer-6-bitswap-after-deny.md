# PEER-6: Bitswap sent blocks after their denial

**Found by.** An independent tester (a model) of the lookup peer and of retrieval.

**Symptom.** At its bandwidth limit, the node sent 4 blocks up to 19 s after `deny` had returned.

**Cause.** The key was checked before the fetch and the waits for bandwidth, and not after them.

**Fix.** It is checked again as the last step before the reply is built. A reply that is already being sent is not interrupted.

**Cost.** One more keystore read per block. Not measured.

**Test.** `TestKeyRemovedDuringItsFetchIsNotServed` in internal/bitswapserver, which failed without the fix.
