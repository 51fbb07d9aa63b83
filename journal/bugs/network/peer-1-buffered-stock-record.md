# PEER-1: a record from ADD_PROVIDER survived its deletion

**Found by.** An independent tester (a model) of the lookup peer and of retrieval.

**Symptom.** After `ipfs add`, `pin rm` and `repo gc` with the plugin, 3 of 3 batch peers still returned the root, which Kubo had
also sent as a stock frame.

**Cause.** kad-dht's provider manager keeps up to 255 records in a buffer, without a timer, and serves them from there. Batch
requests saw only the store.

**Fix.** Each batch request first flushes that buffer. The manager cannot be replaced and has no flush method, so `stockBuffer`
adds entries without a key until the manager commits, and the datastore discards them. A failed commit refuses the request. Two
options were rejected without a trial: `OnRequestHook` would displace the hook of an embedding program, and taking the frames off
the stream would let the DHT's idle timer reset it.

**Cost.** Up to 256 insertions into a map for a batch request that follows a stock record or a lookup. Not measured.

**Test.** `TestRenewalDeletesBufferedStockRecords` in batchserver, which failed without the fix.
