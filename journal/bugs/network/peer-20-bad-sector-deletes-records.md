# PEER-20: a bad sector made batch peers delete valid records

**Found by** an independent tester (a model) of the lookup peer.

**Symptom.** After one unreadable sector in the keystore, the next renewal deleted the unexpired records of its keys from every batch peer. Stock peers kept them for the TTL.

**Cause.** Since [STORE-10](../keystore/store-10-bad-sector-announcing.md) a snapshot omits those keys, and a reconciliation deletes every record that the snapshot lacks.

**Fix.** The snapshot remembers the positions that it has omitted. An UPDATE leaves out each range that overlaps them, so it stores the readable keys there and deletes nothing.

**Cost.** While such records exist the digest cannot match, so their peers get all keys of that renewal in UPDATEs. A removed key beside them expires instead of being deleted; it is not extended.

**Test.** `TestRecordsOfUnreadableKeysAreKeptUntilTheyExpire`, and further assertions in `TestAnnouncingSkipsBadSectorAndResendsItsKeys`.
