# OWNER-34: a keystore that was restored from the bucket lacked the calls of an outage, and was not stale

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The last owner confirmed 200 provides and 50 denials without its bucket. One bit of its `CHECKPOINT` flipped, and it started with the bucket. It restored the older state and announced it as current. A lost `keystore/` did the same.

**Cause.** Only the checkpoint told that the disk had further commits. The file `ownership` survived with the last version, so the witness was not ahead of it.

**Fix.** With a lease, a witness of the node's own generation is ahead if the keystore lacks its commit. A node without its bucket now publishes the term of that commit too, because the bucket may give its number to another.

**Regression.** An independent tester (a model) of the fix showed that the empty commit of a `repair` counted as a lost call, so that a completely restored node was stale. The witness now says how many of its last commits a repair has made.

**Rejected on paper.** Comparing the commit in `ownership` needs no witness, but would make a node stale after each `reseed` that dropped its commits on purpose.

**Limit.** The node is stale, and the calls must be repeated; a damaged keystore is kept as `keystore.replaced-*`. Without a readable witness, this is KB9.

**Cost.** One optional field in the witness. An operator who moves a keystore with such commits away to keep the bucket must also run `keysweep resume`.

**Test.** `TestRestoredKeystoreIsStaleIfItLacksCommitsOfItsOwnWitness`.
