# OWNER-9: an old disk served denied blocks before its first read

**Found by** an independent tester (a model) of the lookup peer and Bitswap.

**Symptom.** With the peers paused, an old disk served a block that had been denied since.

**Cause.** Only announcing waited for the witness.

**Fix.** `IsSaved` fails while the node is unverified.

**Cost.** The node answers that it lacks a block for one lookup after each start. Waiting instead would hold the workers of the Bitswap server, and with them a shutdown.

**Test.** `TestOldDiskIsSilentUntilConclusiveRead` covers the check that `IsSaved` makes.
