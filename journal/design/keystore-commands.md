# The keystore through its commands, against 0.3.0

## Problem

The keystore's targets had been met in single runs, on tmpfs, with the command on a core of its own, and never beside the release. `keysweep-sim store commands` now runs any build's commands,
kills and restarts its daemon, and compares a digest of `keysweep keys` with the expected set.

## The comparison

Three runs of each build in turn, on an AMD EPYC virtual machine with 32 vCPUs and ext4. Each workload had its own copy of a store of 100 million keys, and two vCPUs for the daemon and the command together.
Ten to thirteen of them ran side by side, so they shared the disk, the last-level cache and the memory bus. The host withheld a fifth of the CPU time in the release's first run. Every listing matched.
The new build is "Load denials by merging their sorted copies". The release's two better runs are close to the figures from which the targets were set, so the conditions are comparable.

Each cell is thousands of keys a second in each run, and then µs of CPU a key in the daemon and the command together.

| Workload | 0.3.0 | New | Target |
|---|---|---|---|
| `provide` of 100 million; one run of 0.3.0 | 280; 6.5 | 830, 828, 762; 2.1, 1.8, 2.1 | 600; 3.3 |
| 20 million more | 131, 218, 217; 11.7, 8.0, 8.6 | 614, **483, 590**; 2.6, 2.2, 2.6 | 600; 3.3 |
| Unchanged `sync` | 656, 1,055, 993; 2.4, 1.7, 1.8 | **1,310, 1,566, 1,305**; 1.4, 1.1, 1.3 | 2,500 |
| The same on four vCPUs | 640, 975, 935 | 1,837, 2,112, 1,650 | rising |
| `dataset sync` of 50 new files of 100,000 | 101, 150, 174; 15.7, 10.6, 10.9 | 268, 184, 247; **6.0, 5.2, 5.8** | 5 µs |
| Removing five of those | 8.6, 14, 13 | 94, 65, 85 | 60 |
| `dataset replace` of a million, 1% changed | 6.8, 10, 9.6 | 549, 501, 426 | 150 |
| `dataset remove` of a million | 11, 17, 16 | 79, 73, 76 | 60 |
| `deny` of a million beside a dataset | 16, 27, 24 | 98, 101, 96 | 80 |
| `remove` of a million | 17, 25, 27 | 113, 132, 119 | 80 |
| Cold cache: 200,000 saved keys | 7.4, 34, 34 | 34, 25, 20 | |
| Cold cache: 5 million new keys | 123, 183, 201 | 514, 296, 469 | |

The cold lookups are no faster than the release's: both wait for the same disk, which the other workloads of the new build kept busier.

**A wrong guess** was that the earlier 2.88 million keys/s of `sync` had met its target. With the command on the same two vCPUs it is half of that.

## What each change gained

In a store of 10 million keys on tmpfs, on 3 vCPUs of a Xeon at a load average above 100. These are single runs, and the CPU time of equal runs differed by up to 40%.

| Change | Workload | Before | After |
|---|---|---|---|
| Admission keeps its read of the holders. It was two fifths of the profile | `dataset add` of a million held keys, µs a key | 16.0 | not timed alone |
| And windows of sorted input | The same | 16.0 | 4.2 |
| The windows also leave a sorted manifest | Removing that dataset, µs a key | 9.6 | 2.8 |
| Denials: a merge of the sorted copies in place of a map, and an index by prefix | Opening with a million denials, s of CPU; MiB of heap | 4.6; 221 | 4.2; 162 |
| And a scan of blocks in place of cursors | The same, in a later pair of runs | 6.8; 216 | 3.2; 163 |
| No branch in the heap of the sort | Merging 140 runs, ns a record, the best of 210 samples | 68 | 44 |
| And packed keys in a sync's body, and no `cmp.Or` for each key | Unchanged `sync`, µs a key in the daemon + the command | 0.94 + 0.47 | 0.66 + 0.33 |

Three alternating runs on the EPYC machine then compared the build before all of these with the last one, at 10 million keys. The last one ran beside six more workloads, so these figures understate its gains.
New keys, whose work has not changed, show by how much. For the sync they show no gain beyond that.

| µs a key | Before | After |
|---|---|---|
| `dataset add` of new keys, in the daemon | 2.9, 2.4, 2.5 | 3.6, 3.2, 3.1 |
| Of held keys | 18.0, 14.3, 15.3 | 4.0, 3.9, 4.0 |
| Of provided keys | 16.3, 14.3, 15.5 | 3.0, 3.2, 3.1 |
| Removing the dataset of held keys | 9.1, 8.7, 9.9 | 2.5, 2.3, 2.5 |
| Unchanged `sync`, in both processes | 1.36, 0.90, 0.95 | 1.03, 0.93, 0.93 |

At 100 million keys the last build synced 1,973, 2,108 and 1,948 thousand keys/s, and provided 791, 542 and 716 thousand further ones. `dataset sync` took 5.4, 5.0 and 4.7 µs.
Only the sync's code differs from that of the comparison above, so the other two differences are the lighter load on the machine.

A window follows only input that was mostly saved, and is 16 times that input, up to 16 million keys. So new keys never wait for a sort, unless they follow saved ones.
The price is that an addition that fails keeps fewer of the keys that it has read.

The binary body had been [rejected](bulk-commands.md) because an older node refuses it. A sync already starts with a request of its own, whose response now says whether the node reads it.

## What gained nothing

- Batches of 16,384 keys in place of 4,096 for a dataset: 2.9 and 2.8 µs a new key against 2.8 and 2.9.
- An insertion sort after the counting pass of the sort: 45 ns a record against 35.
- The duplicate check at 900 million keys was left alone. A call of 50,000 keys has 390 in a partition whose oldest file has 28,000 blocks, so no two share a read. Only more memory or far larger calls would change that.

## Many stores in one process

64 stores took 400,000 keys each, all at once, on tmpfs. A key cost 3.4 µs against 1.8 in one store, and they left about 40,000 files.

- **The file cache** is what lets this run under a limit of 20,000 descriptors. Reopening files was 14% of the profile. A limit of 2,000 cost no more: 3.3 and 3.6 µs against 3.4 and 3.5. Reads cycle through all partitions, so most miss a cache of either size.
- **The shared write buffer was no bound.** A store took bulk writes up to 77 MiB, whatever the others held, and the RSS reached 1.0 to 1.4 GiB. Enforcing each store's exact share did not finish in twice the time, in one run on busier cores. By calculation a flush then has 150 to 300 keys.
  A store may now fill four times its share, which changes nothing for up to four stores.
- **That bound cost speed.** Two cluster members with 64 stores and 14 cores each loaded 50 million keys in 33 to 39 s before it, with an RSS of 3.1 to 3.4 GiB, and in 53 to 61 s after it, with 2.2 to 2.3 GiB.
  Those are three runs each, of builds that also differ in other ways.
- **Only calls could overcommit.** Flushes started at a store's share, and a follower and a dataset's write waited near it. So a follower of 64 flushed about 400 keys at a time, by calculation.
  The shared buffer is now four times a store's, and one limit applies to all.

These are single runs on 3 vCPUs and tmpfs. The members, their callers and MinIO shared those. The first row of the cluster also lacks the changes of the next section.

| Shared buffer | Two members with 64 shards, 10 million keys: s; RSS, MiB | `BenchmarkManyStores`, µs of CPU a key: 8 stores; 64 | Peak of their runs, MiB |
|---|---|---|---|
| 56 MiB, which calls overcommit four times | 44; 888 | 1.80; 1.84 | 77; 292 |
| **224 MiB** | 32; 1,163 | 1.42; 1.76 | 248; 291 |
| 448 MiB | 28 for 11 million; 1,533 | 1.20; 1.26 | 462; 567 |

The last row is the fastest, but it takes 300 MiB more of a member's 2 GiB, and a link announces far fewer keys than either loads.

A partition also had a bitmap of 32 KiB from 32 KiB of runs on, outside the budget: up to 256 MiB for 64 stores. It now has 4 KiB until its runs reach 128 KiB. The RSS of the benchmark with 64 stores went from 1,238 to 962 MiB, one run each, together with the larger merge ratio below.

**A wrong guess** was that the bound had also slowed the full-size load, from 850 to 1,160 s. For one store it changes nothing, and the profiles of both loads show the same cost of a call's key.
The slower one sent more records meanwhile, on a loaded machine. The next load took 729 s, with only the write barriers of the table writer removed from the keystore.

**What stands in the way** is that a shard has 128 partitions however small it is. Fewer partitions for a small scope would make its flushes larger and its files fewer, and would change the format.

## Less work in a sync, a dataset and a load

On 2 vCPUs of a Xeon with other load, where the CPU time of equal runs differs by up to 20%. A sync's figure is the median of three alternating runs, with 30 million keys on tmpfs.
Each sync reported every key as unchanged. Each row includes those above it.

| Change | By itself | A sync, ns a key: command; daemon |
|---|---|---|
| Before | | 283; 607 |
| A tournament tree in place of the sort's heap | `BenchmarkIterate`, ns a record: 53, 52, 52 to 50, 41, 42 | |
| Base32 by pairs of characters | `BenchmarkReadLines`, ns a line: 103, 104, 101 to 104, 91, 89 | 284; 608 |
| No count of distinct keys once the rest of the input is text | It was 16% of the command's profile | 248; 574 |
| Pooled key lists in the API and the node | Bytes allocated for a provided key: 273 to 196 | |
| Large runs merge at a ratio of 11, and a sync overlays its pages in place | The same: 196 to 169 | 251; 590 |
| A packed list is copied in blocks, and the usual key matches without an edit of the list | Not measurable here | 260; 589 |
| A heap below 16 MiB may have more garbage | Collections were 14% of the command's profile | 218; 552 |
| No count of distinct keys for a file without a dataset | `dataset sync`, µs a key in the command, one run each: 0.93 to 0.73 | |

So only the count and the collections show end to end. The smaller garbage of a provide did not show in its CPU time either, at 1.83 µs against 1.67: a daemon without peers has few pointers to mark.
It is meant for the full-size node, where collections and their write barriers were 22% of a load, and these allocations a quarter of the garbage. No full-size load has run with it.

All of them together then ran in turn with 0.3.0 on an idle EPYC machine, at 100 million keys, with seven workloads side by side. Every listing matched. The cells are as in the first table.

| Workload | 0.3.0 | New | Target |
|---|---|---|---|
| Unchanged `sync` | 917, 1,005, 927; 1.93, 1.82, 1.98 | **2,337, 2,245**, 2,583; 0.78, 0.80, 0.71 | 2,500 |
| The same on four vCPUs | 853, 989, 953 | 3,319, 2,829, 3,334 | rising |
| `dataset sync` | 109, 131, 107; 10.9, 10.7, 12.6 | 140, 117, 145; **5.05**, 4.94, **5.14** | 5 µs |
| `provide` of 20 million more | 174, 190, 187; 9.1, 8.8, 8.8 | **419, 374, 413**; 2.3, 2.2, 2.4 | 600; 3.3 |
| `dataset replace` | 8.0, 8.8, 7.9 | 663, 699, 693 | 150 |
| `dataset remove` | 12, 13, 12 | **32, 26, 33**; 20, 19, 20 | 60 |
| `deny` | 18, 20, 17 | **36, 31, 35**; 16, 16, 17 | 80 |
| `remove` | 21, 23, 23 | 130, 114, 129 | 80 |
| `provide` of 100 million, one run | | 927; 1.9 | 600; 3.3 |

The sync's CPU time fell from 0.95 µs to 0.78. That of `dataset sync` did not fall, although the command's did: the daemon takes 4.2 µs here, against 2.3 on tmpfs with the Xeon.

**`provide`, `dataset remove` and `deny` were slower than in the first comparison,** and left half of their vCPUs idle. The steps before and after them were faster than then. They coincide with the writing of the syncs' two lists of 6 GB, so the
disk is the likely cause: see [what a shared disk costs](#what-a-shared-disk-costs). The changes are not: alone on 2 vCPUs of the Xeon, with 5 million keys on ext4, the builds before and after them took 715 and 708, 133 and 147, and 178 and 182 thousand keys a second. A second pair of runs gave 718 and 733, 159 and 177, and 154 and 183.

| Tried | Result |
|---|---|
| A table with linear probing in place of the count's map | A quarter of the command's profile became a fifth, because both miss the cache. Kept, since it also replaces a filter |
| Prefetching the runs' bitmaps before admission | None: `FindLatest` was 6.0% and 5.9% of the daemon |
| `minio/sha256-simd` | 87 ns a key against 95. Not taken |
| Hashing one padded block, and reading the state from `AppendBinary` | 68 ns, which is 4% of a sync. Not taken: every position would depend on the layout of a serialized state |

## What a shared disk costs

`provide`, `dataset-remove` and `deny` then ran side by side without the two syncs, `cars` and `replace`, at the same sizes, on another idle EPYC machine. Three runs of each build alternated, and every listing matched.
The cells are as in the first table. The last two columns repeat the rates among seven workloads, and divide the new build's medians.

| Workload | 0.3.0 | New | Target | New, among seven | Ratio |
|---|---|---|---|---|---|
| `provide` of 20 million more | 256, 267, 260; 7.3, 7.1, 7.3 | 1,045, 990, 968; 1.8, 1.9, 1.9 | 600; 3.3 | **419, 374, 413** | 2.4 |
| `dataset remove` | 18, 20, 18; 94, 87, 97 | 112, 109, 101; 16, 16, 18 | 60 | **32, 26, 33** | 3.5 |
| `deny` | 27, 28, 26; 65, 63, 69 | 132, 131, 121; 14, 14, 15 | 80 | **36, 31, 35** | 3.7 |
| `remove` | 28, 31, 29; 62, 55, 62 | 165, 158, 152; 12, 12, 13 | 80 | 130, 114, 129 | 1.2 |
| `provide` of 100 million, one run; 0.3.0 on eight vCPUs | 291; 9.5 | 1,053; 1.6 | 600; 3.3 | | |

The first three now kept 1.8 to 1.9 vCPUs busy, against 0.5 to 1.0, and their CPU time a key fell by only 12 to 20%. So most of the loss was waiting, which fits a saturated disk.

The ratios are not the cost of the disk alone. The machine differed, the new build was a later one, and fewer workloads shared the cache and the memory bus: 0.3.0 also ran those three 1.4 to 1.5 times as fast.
The disk's utilization was not recorded in either benchmark. The unchanged `sync` has not run alone at this size, so its miss of 7% stands.

## What stands in the way of a sync

Its limit is 0.23 µs a key. In the profile the daemon has SHA-256 at 22%, of which over two fifths are the overhead of `Sum256`, the sort and its merge at 16%, and copies at 13%.
The command has base32 at 20%, and the search for line ends at 13%. No other item exceeds 6%. A key passes about ten iterators and eight copies between the file and its comparison.

## What stands in the way of a scan

The full-size node's scans cost 48 ns a record in its load and 109 in its repair, before the changes above. This is the profile of that load.

| Part | Share of the scans, % | Why |
|---|---|---|
| The list of a transfer's keys | 26 | Each key is a slice, so filling and clearing the list passes two write barriers while a collection runs |
| Reading and checking blocks | 16 | A `pread` for each block of each table |
| Decoding and sorting | 15 | |
| The copy of a batch for the cache | 11 | Half of it is assisting the collector |

A list without pointers would save about 8 ns. It was not built: `transport.KeySource` promises immutable keys, and five of its callers retain them, so a reused buffer could send a wrong record.
