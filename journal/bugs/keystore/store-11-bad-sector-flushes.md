# STORE-11: one bad sector stopped the flushes of all shards

## Finding

An independent tester (a model) of the keystore found it. Once a compaction met the sector, provides to intact shards got 429.

## Cause

A failed read in a compaction counted as a failed write, and stopped the database. Each reopening started the same compaction. A flush also failed if it could not read its shard's header or rebuild its filter.

## Fix

A bad sector of a table does not stop writes. After one in a compaction, automatic compactions are suspended for an hour, and each shard is compacted at every tenth flush. A flush goes on without the old header, and without a filter.

## Alternatives

Reporting the sector to Pebble as corruption is not enough. Its source shows that it avoids such tables only below level 0, and retries a compaction of level 0 at once.

## Cost

Speed: not measured. Compactions write more while suspended. The affected shard gains one table for each flush until `repair`.

## Tests

`TestBadSectorDoesNotStopFlushes`.

The tester's script restarts a node without peers, which is now [unverified](../ownership/kb1-calls-before-the-witness.md). A model that wrote no fix added `resume --take-over` after that start.
That copy passes, and fails at 8a274e8 (one run each).
