# PEER-11: one bad sector let nearly all of a provider's records expire

**Found by** an independent tester (a model) of the lookup peer.

**Symptom.** Every renewal that reached the sector failed, and no salvage started. 297 of 5,000 records were served 1.5 TTLs later.

**Cause.** The salvage of [PEER-10](peer-10-damaged-block.md) starts at Pebble's report of corruption, and Pebble does not count `EIO` as such. Only the keystore mapped one to the other.

**Fix.** That mapping has moved to `pebbledb`, and the record store uses it too.

**Cost.** A transient `EIO` in a table also starts a salvage, during which the peer refuses records.

**Test.** `TestBadSectorLosesOnlyItsRecordsUntilTheRenewal`.
