# BUCKET-30: the node that seeded a bucket published no witness from a full disk

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Its disk filled, and it lost and regained the lease. It was unverified for a minute and then confirmed calls without a witness, so the other node's old disk passed as current, and a drill could take the identity.

**Cause.** A new owner must save its generation before it publishes. The spare of `ownership` was allocated only when a node first saw another one's claim, by which time this disk was full.

**Fix.** A node allocates that spare whenever it applies the log, and so before each claim.

**Cost.** 4 KiB, and one `stat` each time.

**Test.** `TestSeederCanWriteItsOwnershipStateOnFullDisk`.
