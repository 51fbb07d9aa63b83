# KUBO-3: one failed read made a sync remove most keys

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** One `EIO` in LevelDB removed 467 of 501 keys, with success. A second tester (a model) showed the same with Pebble.

**Cause.** Both datastores end a query at an iterator's error without returning it.

**Fix.** Under `all`, each saved key that the query omitted is looked up by `Has`, which does return errors. Sums of hashes in buckets find those keys in bounded memory; a Bloom filter's false positive would lose one.
The pins are read by one query that must reach the pinner's state key, which sorts after them. Repeating a query was rejected, because the second can fail alike.

**Cost.** Under `all`: 32 MiB and two scans of the keystore for each listing. Not measured. The plugin depends on the layout of the pins in the repository, which the test takes from boxo's pinner.

**Test.** `TestQueryThatEndsEarlyOmitsNoKeySilently`.
