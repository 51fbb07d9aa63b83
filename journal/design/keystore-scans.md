# Listing new keys, and sharing scans

## A separate index of new keys, or sequence filters

Under ingest each peer asks for the keys of its range above its own sequence. That must not read the old keys.

`BenchmarkDesigns` at commit 0dc48b7 ingests 12 million keys, and lists a 10-bit prefix's share of the last 40,000 keys (1 s
of ingest) and the last 2.4 million (60 s). CPU time, measured, three runs each on 2 cores of an AMD EPYC machine:

| Design | Ingest, us a key | List 1 s, us | List 60 s, us |
|---|---|---|---|
| Test every row of plain Pebble | | 4,425 to 4,942 | 4,068 to 4,349 |
| Separate index by epoch and position | 7.5 to 7.6 | 67 to 71 | 472 to 521 |
| Runs in memory, then sequence filters on tables and blocks | 5.3 to 5.4 | 19 to 22 | 870 to 895 |

The index was told which keys are new and never trimmed, both in its favour. It lists a minute's keys in half the time,
because the filters work on whole blocks. That saves 0.17 us a listed key and costs 2.2 us a saved one, so it would pay only
if 13 of a key's 21 peers missed the page cache. It also needs a rule for trimming and a fallback for a peer that is further
behind. The filters were chosen.

The first plan kept the sequence in the row's value. Pebble passes no value to block-property collectors, so it moved into the
key. That turned out better: a tombstone has the sequence of the row that it deletes, so a filter skips both or neither.

## One scan per peer, or a shared scan

Each key goes to 21 peers. `BenchmarkRead/scan` reads a region of an 8-million-key store, with a new `Scan` call every 256
keys. Measured, three runs on two machines:

| | ns a key delivered |
|---|---|
| One scan per peer (`peers=1`) | 213, 289, 328 |
| 21 peers through the page cache (`peers=21`) | 24, 25, 25 |

At 2.6 million records/s that is 0.55 to 0.85 of a core against 0.06. A single scan that pushes to all of a region's peers was
not built: it would tie every peer to the slowest, and could save at most the 24 ns. With the cache a peer that falls more
than about a million keys behind the others pays for its own scan, as does a repair.

Invalidating a page on each write would not work: at 40,000 keys/s every page of a 1-million-key store changes 40 times a
second. A page instead records its commit, and later changes are merged in from the runs. Pages for new keys have an index of
their own, so that they do not replace the pages that a sweep is reading.

## Decoding blocks directly

At full size a scan cost 467 ns a record in a load and 780 in a repair, and the flusher waited for the mutex of Pebble's block cache. A scan now reads each table through the block index,
drops an old row by the last bytes of its suffix, and merges 16-byte entries. A row is live unless some table deletes it, so the order of the tables does not matter.

This change by itself, on one store of 100 million keys that 0517994 wrote, on a loaded machine. One run each, in CPU ns for each listed key, with equal checksums of the results:

| Newest share of the commits | Pebble's iterator | Direct | With the position read straight from the suffix |
|---|---|---|---|
| All | 323 | 136 | 125 |
| 30% | 813 | 391 | 370 |
| 10% | 1,476 | 377 | 341 |
| 3% | 4,409 | 1,117 | 1,016 |
| 0.3% | 9,139 | 2,049 | 1,841 |

The limit is about 22 ns for each row that is read. The `pread` is a fifth of the time, and decoding two fifths. A sparse scan still reads every block in which a compaction has mixed new keys with old ones,
so it depends on the 21 peers of a region sharing it. Larger upper levels keep new keys apart for longer: with them the newest 30% of 8 million keys cost 104 ns, against 671.

A snapshot reads directly too, and drops the rows above its commit, until its partition loses a key. Only then does it need Pebble's snapshot.

`TestScanYieldsBetweenSparsePages` failed 1 run in 20. It needed the old and the new keys in one table. A first guess, that the two commits always raced with a flush, was wrong:
usually nothing is flushed. On 0517994, the one failure in 1,200 logged runs was the only run in which the first commit had been flushed alone. A commit publishes its runs before its key count, so a maintainer that is still in its
first pass can see them with the buffer of an empty store. That early flush is harmless. The test now has a buffer that it cannot fill.
