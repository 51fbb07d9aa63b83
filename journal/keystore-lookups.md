# Lookups of saved keys, and the bytes that ingest writes

## Problem

With the tables out of the page cache, providing saved keys again ran at 5,700 keys/s at 900 million keys, and read 60 KB a key. A call looked its keys up
one after another, and each seek read an index block and a data block in every level of Pebble.

## Options

| Option | Verdict |
|---|---|
| Read up to 16 shards of a call at once | Kept. It overlaps the reads and saves no bytes. Not measured alone |
| Pebble's Bloom filters | Not built. They need a comparer that splits off the sequence, which changes how existing tables are read, and the upper levels' filters (about 125 MB) would not fit the block cache |
| Stop at the first level that has the row | Not built. A deletion in a higher level would be missed |
| Search the last level's sequences first | Kept |

A row and its deletion both contain the row's sequence, and every block records its range of sequences. A search for sequences up to the last level's highest
therefore skips the upper tables, except for blocks that delete such rows. A key that is not found is searched again among the higher sequences. The split
affects only the speed, so a stale description of the last level is harmless.

`keysweep-sim store put DIR --repeat --cold --keys 100000 --keys-per-call 100 --callers 16`, at 51 million keys, on an overloaded machine:

| One run each | Read, KB a key | CPU, us a key | Keys/s |
|---|---|---|---|
| Parallel reads only; a compaction also ran | 49 | 543 | 1,300 |
| With the last level first | 12.5 | 186 | 2,800 |
| The same on a quiet machine, at 70 million keys | 12.3 | 160 | 9,000 |

That misses the target of 40,000 keys/s, or 70% of the disk's 27,000 random reads a second. The run used 1.4 of its 2 cores, and was not profiled.
Part of that time is the benchmark's own eviction of the page cache.

Dataset removals do not gain: they need all holders of a key, whatever their sequences.

## Where ingest's writes go

By calculation for 900 million keys, where 1 to 1.5 KB a key were measured:

| Destination | Bytes a key | Why |
|---|---|---|
| Log | 40 to 120 | A commit of 100 keys overwrites zeros and shares its pages with its neighbours |
| Flush | 40 | |
| Filter deltas | 20 | Each flush rewrites its shard's delta |
| Bloom filters | 300 | 19 MB are rewritten for every 65,536 keys of a shard |
| Level 0 to the first level | 100 | |
| Two further levels | 500 to 900 | Each is ten times larger than the one above |

Nothing here is cheap to cut. Deltas of twice the size would save 150 bytes and cost 64 MiB of a budget that a sync nearly fills. A level ratio of 5 would save about
240 bytes, and double the share of keys that miss the first search above. Neither was built. The figure is under sizing instead.

## A sync beside ingest

The first run of `store serve --sync-keys` missed 499 of 1,199 swept keys and had a median latency of 24 s. Its daemon got one core on an overloaded machine,
and the benchmark's prepared ledger kept its donor's release watermarks, so all 50 million saved keys counted as a backlog. The two causes were not separated.
With the watermarks corrected and more CPU, two runs missed no swept key, at a p99 of 170 and 112 ms. A run without the sync had 56 ms and sent as many records,
so the sync no longer stops announcing, but it still doubles the tail.
