# Maintenance beside the writes, and the cost of compactions

## Problem

One goroutine flushed, rebuilt filters, compacted after removals and salvaged. At 900 million keys one call waited 39 s, and a new key cost 1,214 bytes of device writes.

## Who runs what

| Work | Now |
|---|---|
| Flush | A goroutine each, up to four once the buffer is behind. A header names the start of the log as if the other running flushes had failed, so the last flush runs alone |
| Waiting for level 0 | Per partition. It was global, so one deep partition stopped all flushes |
| Compaction after removals | Its own goroutine. The count of deleted rows stays in the header until it has run |
| Salvage | It freezes the runs, writes its table without a lock, and checks the commits since against that table |

A commit during a salvage can save a key that the salvage revives, or delete one that it loses. Making calls wait if they touch a gap was rejected: by calculation the gap of one level-0 block
is hit by 30% of the calls of 4,000 keys. The salvage is instead repeated under the commit lock if there was a real conflict. Its duration under the lock at full size was not measured.

A wrong guess: flushes were due only while the runs that were not being flushed exceeded the buffer. One slow flush of a large partition then made calls wait while no other was due. A test with a blocked flush found that.

## Level sizes

`BenchmarkPartitionModel` at 900 million keys, one run each on a loaded machine. The figures are for the last third of the load, and include the log and the fingerprints.

| Tables in level 0; multiplier; base level | Bytes written a key | CPU, us a key |
|---|---|---|
| 3; 10; 512 MiB, as before | 511 | 11.0 |
| 8; 10; 512 MiB | 398 | 8.8 |
| 5; 4; 2 GiB, chosen | 379 | 8.1 |
| 5; 3; 1 GiB | 358 | 8.6 |
| 8; 4; 2 GiB | 360 | 8.5 |
| 8; 5; 4 GiB | 322 | 7.8 |
| 12; 4; 2 GiB | 354 | 8.4 |

A deeper level 0 gains little more, and each table costs the lookup of a saved key about 3 us. Even 5 tables raised that lookup from 8.8 to 12.9 us at 8 million keys.
On an idle machine the chosen row wrote 374, 391 and 425 bytes, and its longest wait for a flush was 0.6, 0.8 and 2.1 s. That is the wait of one partition that takes the whole load;
a whole store can flush any of the others meanwhile, and was not measured at that size.

A load of 100 million keys in calls of 4,000 on 2 cores, one run each, an hour apart on a loaded machine, so the times are rough:

| | Keys/s | CPU, us a key | Bytes written a key | Peak RSS, MiB | Longest call, s |
|---|---|---|---|---|---|
| 0517994 | 341,000 | 5.2 | 213 | 371 | 0.50 |
| With all changes | 454,000 | 3.5 | 163 | 424 | 0.38 |

## Where the time goes

CPU for each new key in calls of 4,000, from profiles on a loaded machine. The limits are estimates.

| Stage | Limit, ns | 12 million keys, ns | The model of 900 million, ns |
|---|---|---|---|
| Hash and sort | 70 | 190; the sort by distribution cut 174 to 41 | |
| Duplicate check | 30 | 150 | 710, and about 1,450 for calls that share no read |
| Commit | 60 | 800: 355 for merging runs, 185 for the search in them, 110 for the log | |
| Flush | 30 | 490, over half in Pebble's writer | 570 |
| Compaction | 60 a rewrite | 0 | 4,000: about 700 a rewrite |

Loading the position bitmaps in a loop of their own cut the search from 217 to 184 ns. A merge without branches gained nothing in scans or commits, and was dropped.

## What stood in the way

[Our own tables](keystore-tables.md) have since replaced Pebble.

- Pebble's compactions are 58% of the model's CPU. It decodes, compares and encodes each row, and cannot merge tiers without rewriting a level. Only a store of packed runs removes that.
- One goroutine makes all commits, at 0.8 us a key and two fsyncs a group. By calculation that limits a store to about a million keys/s on any number of cores.
- At 5 billion keys: one run of the model on a loaded machine gave 515 bytes and 11 us a key, a longest wait for a flush of 2.5 s, and 5.2 us for the lookup of a new key. By calculation the block index takes 225 MB and the fingerprint index 75 MB, outside the memory budget, and the fingerprints need 11 GB of page cache.
