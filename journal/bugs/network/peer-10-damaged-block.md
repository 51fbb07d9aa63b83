# PEER-10: one flipped bit let all of a provider's records expire on a peer

**Found by.** An independent tester (a model) of the lookup peer and of retrieval.

**Symptom.** The peer served 4,694 of 5,000 records after the damage, and none 1.9 TTLs later, with the node running.

**Cause.** Every request and garbage collection that read the block failed, and nothing removed the block.

**Fix.** At Pebble's first report of damage, the store copies the readable records into a new database, derives the index and the
counts from them, and replaces its files in steps that resume after a crash. The next renewal finds the missing records by their
digest. Excising the table or emptying the store were rejected without a trial, because both drop readable records. A provider
whose own entry is unreadable loses all records until its renewal. Damage that the start reads, in the format version or the
providers' entries, still stops the start with an error.

**Cost.** Records are refused during the copy, which needs disk space for a second store. Its duration was not measured. The
format is unchanged.

**Test.** `TestDamagedBlockLosesOnlyItsRecordsUntilTheRenewal` and `TestSalvageSurvivesAFullDiskAndPowerLoss` in batchserver.
