# Tiered tables in place of Pebble

## Problem

In the full-size run, at about 400 million keys, Pebble's compactions took 25% of the node's CPU: 3.0 µs for each new key, and rising. Its table writer took another 0.4 µs in flushes.
The whole ingest path may cost 2.5 µs. Scans and lookups already decoded Pebble's blocks themselves, so only the manifest, the writer and the compactions were still in use.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| Rarer compactions in Pebble | A rewrite costs 700 ns. The [best level sizes](keystore-maintenance.md#level-sizes) gained 4% | Even two rewrites use over half of the budget |
| Our own merge, ingested into Pebble | Its writer is 250 ns a row in the profile. An ingestion can replace a key range, but not chosen tables, so there are no tiers | Not built |
| Our own tables and manifest | About 100 ns a rewrite | Chosen |

The risk was smaller than feared, because the rows needed no order among tables already: a row includes its sequence, and is live unless some table deletes it.
The log, the runs, the salvage protocol and the repair stayed as they were. Of the existing tests, five failed on the first run, all because they assumed Pebble's layout or format 2.

## Design

| Question | Decision | Why |
|---|---|---|
| Manifest | One file, replaced whole | It is 60 KB at 900 million keys, or 4 bytes a key. A chain of names, as the fingerprints have, cannot show that the newest table is missing |
| Damage | Each block has a frame with a checksum of its own | A salvage walks the frames, so a damaged index or a cut file loses no other block. In Pebble either lost the table |
| Tiers | About six equal tables merge | By calculation four cost 4.3 rewrites and leave 6.5 tables, six 3.3 and 8.4, eight 2.9 and 10. A rewrite costs a key 100 ns, a table about 7 |
| Order of merges | The smallest first, two at once | All partitions come due together, and a wave of large merges takes a minute |
| Lookups of saved keys | A whole merge at most every 10 minutes, after growth by a quarter | Pure tiers leave up to five large tables, and so three reads a lookup |
| Snapshots | They retain a partition's files only from its first deletion on | Retaining them at once could double the disk use during a load |
| Earlier formats | Pebble tables are read in place until they are merged | A conversion at start-up would take minutes, and fail on a full disk |

The cost is that every store becomes format 3, where one without datasets stayed readable for 0.3.0.
At first every file also kept its descriptor. A cluster member with 32 shards of 700,000 keys had about 900 files in each, and reached its limit of 20,000. The stores of a process now share a cache of a quarter of the limit.

## What each change gained

`BenchmarkPartitionModel` at 900 million keys, three runs of each build in turn on 3 cores of a loaded Xeon. The CPU time includes about 0.1 µs for making the keys, and no hashing or parsing.

| Build | CPU a key in the first two thirds, µs | In the last third | Bytes written a key, last third | Bytes allocated a key | Longest wait, s |
|---|---|---|---|---|---|
| Pebble | 5.05, 4.58, 5.16 | 6.94, 5.71, 7.15 | 375 to 400 | 570 | 0.7 to 1.6 |
| Our tables | 2.23, 2.07, 2.27 | 2.72, 2.58, 2.56 | 169 | 613 | under 0.1 |
| And a coarse filter | 2.17, 1.78, 1.84 | 2.56, 2.07, 2.31 | 195 to 198 | 575 | under 0.1 |
| And reused buffers, runs in tiers of six, and the coarse filter's earlier end | 1.71, 1.54, 1.62 | 1.97, 1.99, 2.04 | 177 to 182 | 300 | under 0.1 |

One whole store took 900 million keys in 468 s on 6 cores of an idle EPYC, with hashing: 1.67 µs a key up to 425 million, and 2.49 from 475 million on. That run had the coarse filter to its end.

## The coarse filter

Above about 150 million keys each new key cost a read of its partition's oldest fingerprint file. Three quarters of the filter's memory now cover all fingerprints with one to three bits each.
The rest covers the newest files, so those merge into the oldest four times as often.

A wrong guess was that this pays down to 0.7 bits a key. In loads of 20 million keys into 900 to 1,020 million, which include building the filter, the build with it took 4.0, 3.7 and 4.0 µs a key against 3.8, 3.0 and 3.4 for the second row above.
It now ends at 1.1 bits, about 730 million keys. That value is a calculation, and was not measured in a whole store.

Two other attempts gained nothing that the model could show. One was a merge of fingerprints without branches, since one side is 16 times the other. The other was copying the coarse filter in place of rebuilding it, which was kept because it reads less.

## Where the time goes

In the full-size run on the loaded Xeon, the daemon took its keys in under 12 minutes. By the profiles its ingest path cost 2.2 µs a key, with HTTP and parsing and without background garbage collection.
The table is for 70 s at about 720 million keys, when a key cost about 3 µs and garbage collection took 18% of the CPU. So the cost still grows, with the share of keys that need a read.

| Stage | Share of the CPU, % | Limit, ns a key | What stands in the way |
|---|---|---|---|
| Duplicate check | 16 | 30 | A `pread` of 512 bytes misses every cache. Mapping the files or a finer filter would break the memory target |
| Merges of fingerprints | 6 | 20 | The oldest file is rewritten for each 40 million keys, at 9 ns a value |
| Commit | 7 | 60 | One goroutine, and a search of the runs for each key |
| Merges of tables | 6 | 150 | Copies into and out of the page cache |
| Flush | 4 | 50 | Three new files and six fsyncs for 17,000 keys |
| Parse; hash and sort | 4; 4 | 60; 70 | Half of `sha256.Sum256` is its own overhead |

## At 5 billion keys

One run of the model on 2 cores gave 2.9 µs and 283 bytes a key in the last third, and a longest wait of 0.7 s. The limits are elsewhere, by calculation. The block index takes 220 MB and the
fingerprint index 75 MB, which breaks 1 GiB for a whole node. The fingerprints need 11 GB of page cache, or else each new key costs a disk read. And 0.9% of the new keys match a fingerprint, and then read every table.
