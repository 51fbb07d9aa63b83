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
