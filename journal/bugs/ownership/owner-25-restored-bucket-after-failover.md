# OWNER-25: a failover ended the staleness of a restored bucket

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A bucket went back to commit 1, and its witness had commit 3. After two removes on the stale owner and a failover, the new owner was ready, lacked 400 confirmed keys and announced 100 denied ones.

**Cause.** The witness counted as contained in the bucket once the commit numbers had caught up, although they now belonged to other commits.

**Fix.** The witness also names the term that wrote its commit, and the keystore's lineage must agree. Where either term is unknown, as after a run of 8a274e8, only the numbers are compared.

**Cost.** About 30 bytes in the witness. Older releases ignore the field.

**Test.** `TestBucketWithOtherCommitsOfTheSameNumberIsStale`, `TestLeaseNamesTheTermOfEachCommit`.
