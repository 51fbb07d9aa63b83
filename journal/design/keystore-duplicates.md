# Duplicate check on the write path, or a deferred merge

## Problem

Providing a saved key must cause no traffic, so the key must keep its sequence. A lookup in Pebble costs tens of
microseconds, and 150,000 keys/s on 2 cores leaves 13 us a key for everything.

## Options

Commit 0dc48b7 has the designs as `BenchmarkDesigns`. Each ingests 12 million keys in synced batches of 4,000, plus 5%
Zipf-distributed repeats, and its count of new keys is checked. Measured: three runs of each, all at the same time on one
32-core AMD EPYC machine, each pinned to 2 cores.

| Design | CPU us a key | Other costs |
|---|---|---|
| `Get` behind Pebble's Bloom filters | 15.8, 15.8, 16.1 | Pebble loads a table's filter whole: 1.1 GB of block cache at 900 million keys (extrapolated) |
| Deferred merge: blind `Merge` that keeps the oldest sequence | 6.0, 6.1, 6.2 | The key count and a call's new keys are unknown. Listing new keys reads all old ones: 6 to 9 ms for a 10-bit prefix |
| Own filters on disk, one 64-byte `pread` a key | 5.3, 5.3, 5.4 | Each flush rewrites the shard's filter |

The third row also has the commit log instead of Pebble's memtable, so the rows compare whole designs. The filter's own
gain is in `BenchmarkRead/lookup`: a new key costs 2.9 us with it and 42 us without.

The filters won on CPU, and only a check on the write path gives admission control the number of new keys. They are read
with `pread` because mapped pages count as RSS. A filter in memory would have to shrink to 3 bits a key, which lets a quarter
of new keys through.

## What it costs

- A repeat of a saved key pays the full lookup, 46 us in batches of 100. A deferred merge would pay 6 us, so it wins for a
  caller who mostly repeats scattered keys. `Sync` avoids the cost by sorting: 4.9 us a key for an unchanged set of 9 million.
- Rewriting filters is write amplification that grows with the store: by calculation 600 bytes a key at 900 million keys, and
  four times that at 4 billion. A second, small filter per shard for recent flushes would cut it, at one more `pread` a key.
  A list of hashes in memory was built instead; see [provide-latency.md](provide-latency.md).

## The check against the runs

A profile showed 2 us a key in the bisection of a shard's runs, nearly all cache misses. CPU seconds for 1 million keys into
an empty store, measured alternately on a busy 8-core machine:

| Search | 100 keys a call | 4,000 keys a call |
|---|---|---|
| Bisection | 7.2, 7.0, 6.4 | 2.0, 2.1, 2.0 |
| Interpolation | 6.2, 5.5, 6.0 | 1.9, 2.1, 2.0 |
| Bisection behind a 32 KiB bitmap of positions per shard | 4.6, 4.7, 4.8 | 1.4, 1.2, 1.4 |

Interpolation was the first guess. It still touches both ends and the middle of every run, while the bitmap costs one miss.
