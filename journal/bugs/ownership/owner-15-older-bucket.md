# OWNER-15: an older bucket was taken for current

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An empty machine on a restored bucket lacked 400 confirmed keys, and announced 100 denied ones.

**Cause.** Every witness of the same history counted as contained in the bucket.

**Fix.** It does so only if the keystore had its commit at the start of the lease. A read that ends after the loss of the lease is discarded, because it may show a successor.

**Cost.** None.

**Test.** `TestBucketThatLacksCommitsStaysStale`.
