# Fingerprint files in place of rewritten Bloom filters

## Problem

At 900 million keys, the rewrites of Bloom filters were 44% of the device writes, and their rebuilds 38% of the time of the only flush goroutine. Each new key also cost one `pread`.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| Map the Bloom filters | A prototype: 259,000 to 379,000 keys/s, and 2.5 bytes of RSS a key | 2.3 GB at 900 million keys, against a target of 1 GiB |
| Tiers of files, each read in sorted batches | By calculation: a call of 4,000 keys into 2 GB of fingerprints has 500 KB between two keys, so nothing is shared, and each of about 6 tiers costs a read | Slower than one Bloom filter. Not built |
| Tiers of files behind one Bloom filter in memory | Below | Chosen |

The first plan was the second row. Sorted batches help only calls of several hundred thousand keys, small stores, and syncs, which go a partition at a time. They are kept for those.

The filter is built from the files, never stored, and may be coarse: a false positive costs a few reads of 512 bytes, not a lookup in the tables. It works from 6 bits a key.
Where 128 MiB cannot cover a store, it covers the newest files, and the older ones merge into one. A new key then costs one read, as it did before.

A fingerprint starts with the position, so flushes, merges, rebuilds from the tables and filter builds are all sequential, and nothing is sorted. It has 32 bits. By calculation 0.16% of
the new keys reach the tables at 900 million keys, and 0.9% at 5 billion.

## Damage

No manifest lists the files. Each name has a span of commits, and the spans must chain from 0 to the commit in the partition's header. Any gap, and any failed checksum, makes the partition exclude no key until it is
rebuilt. So a salvage, a repair and the upgrade from Bloom filters all write no fingerprints, and need no code of their own. Rebuilding only the missing span was rejected:
a salvage can revive a key with an old sequence, which such a scan would miss.

## Results

Three alternating runs on 2 idle cores, with 8 million keys: the lookup of a new key, with its generation and hash, took 2,222, 1,864 and 2,042 ns, and now 803, 663 and 618.
That includes about 130 ns from a faster sort. In the model of one partition at 900 million keys it takes 1,425 to 1,482 ns, mostly the one read.
The files' maintenance took 2.9% of the CPU of a load of 12 million keys.

## What stands in the way

The read for each key above about 150 million keys. Only memory removes it: 6 bits a key are 675 MB at 900 million.
