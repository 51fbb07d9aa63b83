# KUBO-17: a key source that reused its buffer had wrong keys saved

**Found by** a reader of the code (a model), as a lead. The test confirmed it.

**Symptom.** The first save, and the save after an incomplete listing, wrote the buffer's last content instead of the listed keys.

**Cause.** Both collected the yielded slices in a batch without copying them. The keystore's sync does copy.

**Fix.** The adapter copied each key. Since [KUBO-19](kubo-19-listing-undoes-remove.md), every listed key goes through the sync.

**Cost.** None.

**Test.** `TestKeySourceMayReuseItsBuffer`.
