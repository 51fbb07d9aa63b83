# Lookups of saved keys, and the bytes that ingest writes

## Problem

With the tables out of the page cache, providing saved keys again ran at 5,700 keys/s at 900 million keys, and read 60 KB a key. A call looked its keys up
one after another, and each seek read an index block and a data block in every level of Pebble.

## Options

| Option | Verdict |
|---|---|
| Read up to 16 shards of a call at once | Replaced by prefetching, except for holders. It overlaps the reads and saves no bytes. Not measured alone |
| Pebble's Bloom filters | Not built. They need a comparer that splits off the sequence, which changes how existing tables are read, and the upper levels' filters (about 125 MB) would not fit the block cache |
| Stop at the first level that has the row | Not built. A deletion in a higher level would be missed |
| Search the last level's sequences first | Replaced by the block index. Commit 21864cd has it |
| A block index of our own, and prefetching | Kept |

A row and its deletion both contain the row's sequence, and every block records its range of sequences. A search for sequences up to the last level's highest
therefore skips the upper tables, except for blocks that delete such rows. A key that is not found is searched again among the higher sequences. The split
affects only the speed, so a stale description of the last level is harmless.

`keysweep-sim store put DIR --repeat --cold --keys 100000 --keys-per-call 100 --callers 16`, at 51 million keys, on an overloaded machine:

| One run each | Read, KB a key | CPU, us a key | Keys/s |
|---|---|---|---|
| Parallel reads only; a compaction also ran | 49 | 543 | 1,300 |
| With the last level first | 12.5 | 186 | 2,800 |
| The same on a quiet machine, at 70 million keys | 12.3 | 160 | 9,000 |

That missed the target of 40,000 keys/s, or 70% of the disk's random reads a second.

## The block index

The roofline is one read a key. `store disk` measured 28,000 to 34,000 random reads/s with 32 to 128 threads, at 29 to 43 us of CPU each, so on 2 cores the
CPU bounds lookups as much as the disk does. A lookup cost 150 us, half of it in system calls. The benchmark also flattered it: its repeated keys were
the oldest, which all lie in the last level. Keys drawn at random took 1.5 reads each instead of 1.1, and a larger store has more index blocks to miss.

Lookups now read the table files themselves, with Pebble's block decoders:

- An index block that was read once stays in memory as a position and an offset for each data block.
- The tables are searched from the last level up. After a hit only blocks that may delete that row are read.
- One goroutine starts 64 reads with `readahead(2)` and then collects them, so that no thread is handed over for each read. Other systems read one at a time.
- Any error, and a position on a block boundary, falls back to a Pebble seek. Damage is therefore still reported in one place.

These were built together and not timed apart. 60 million keys, drawn at random, on 2 cores of a 4-core machine:

| | Pebble seeks, one run | Block index |
|---|---|---|
| Keys/s | 8,900 | 49,200; 49,800 |
| Disk reads a key | 1.52 | 1.08 |
| CPU, us a key | 151 | 36, of which three quarters in system calls |
| p99 at 40,000 keys/s with 10% repeats, ms | 131 | 5.0 |

Lookups now exceed the "roofline" of `store disk`, probably because its threads pay for the hand-overs too. Alternately on a 32-core machine, with the oldest of
15 million keys, the rates were 13,700, 15,800 and 14,500 before, and 97,000, 79,700 and 105,700 after. At that size and rate the page cache serves some blocks between two evictions.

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

A model at 1/64 of the size, with Pebble's real compactions in memory, gave lower figures. It ingested 500 million keys' worth in order and 396 million
at random, and counted the next 90 million. One run each:

| First level, MiB | Level ratio | Level 0 threshold | Compaction, bytes a key | Keys outside the last level | Tables that a scan merges |
|---|---|---|---|---|---|
| 512 (kept) | 10 | 6 | 511 | 12% | 4 |
| 1,024 | 10 | 6 | 490 | 18% | 4 |
| 1,024 | 10 | 10 | 423 | 18% | 5 |
| 512 | 5 | 6 | 367 | 26% | 5 |

With only 144 million keys of warm-up the last row showed 273 against 571, because its last level had not been written yet.

**Write amplification was not reduced.** The best row saves a tenth to a seventh of all writes, but adds a level to every scan and a read to the lookups of many more keys.
It was not tried at full size. Deltas of twice the size, with half of each hash in memory, would save about 100 bytes by calculation, but each flush would
have to read its delta back. That was not built. The figure is under sizing instead.

`written_bytes` overstates the device's writes under small calls: 4,959 MB against 2,825 MB in one run of 6 million keys into 61 million.

## A sync beside ingest

The first run of `store serve --sync-keys` missed 499 of 1,199 swept keys and had a median latency of 24 s. Its daemon got one core on an overloaded machine,
and the benchmark's prepared ledger kept its donor's release watermarks, so all 50 million saved keys counted as a backlog. The two causes were not separated.
With the watermarks corrected and more CPU, two runs missed no swept key, at a p99 of 170 and 112 ms. A run without the sync had 56 ms and sent as many records,
so the sync seemed no longer to stop announcing. That does not hold at full size, and those tails came from a loaded machine: see [the later runs](keystore-latency-regression.md).
