# A replacement as a difference

## Problem

Replacing a dataset of 1 million keys with 1% changed ran at 8,900 keys/s and 145 µs of CPU a key, among 20 million keys. A replacement gave every key a holder row under a new ID and then
deleted the old one. Each step read the key and its holders, so an unchanged key cost four random lookups, each through a new Pebble iterator. A removal cost two, and `deny` 58 µs.

The limit of a replacement is to parse, hash and sort its input, about 0.4 µs a key, plus the changed keys. That of a removal is one block of each table of the key's partition, about 3 µs each.

## Options

| Option | Verdict |
|---|---|
| The same algorithm, with lookups through the block index | Prototyped earlier: 176 to 80 µs a key. The work still follows the size |
| A stable holder ID, and one lookup for each input key | Calculated: a block read in every table for each unchanged key, and a disk read when the cache is cold. No new bytes |
| A stable holder ID, and manifests with 64 bits of each key | 2 bytes less than the choice. 2^32 hashes make two keys that a replacement takes for one |
| A log of added and dropped keys as the manifest | Writes follow the change, but the log needs its own compaction, and the input is read whole anyway |
| A stable holder ID, and a new manifest with the 80 bits that holder rows already use | Chosen. An unchanged key costs a sort and 20 bytes of log, and no lookup |

**The cost is 6 bytes of disk a key:** 1,621 MiB against 1,520 for the same 20 million keys. That misses the earlier budget of 25 bytes for a dataset's key.
The replacement of a dataset of over 2,048 keys also no longer saves keys while it reads them, and takes 55 bytes of temporary disk a key. In return, an error in its input now announces nothing.

## What a shared holder ID makes dangerous

| Danger | Rule |
|---|---|
| A hold that an interrupted drain has yet to drop looks like a lasting one, so a later write skips the key and the drain removes it | Every write first drains the garbage of its holder. `TestWriteAfterInterruptedDrainKeepsItsKeys` |
| After damage the manifest lists keys that are gone, and a difference would never save them again | A dataset that predates the last damage gets a new holder, also once that damage is accepted |
| A lost manifest row of a live holder cannot be replaced by a sweep of that holder | Its holds stay until the dataset's replacement makes them orphans, which a sync removes |

`repair --accept-loss` notices such unlisted holds only if they outnumber the dataset's lost keys. Otherwise they stay announced after its removal.

## Staging, and the migration

A cluster needs a stage that survives a failover, and a single node one that a crash undoes. Both are the same row; generation 0 means that its caller dies with the process.
A name's last decision is one row, which nothing deletes yet, so a cluster keeps about 50 bytes and the name for each dataset that it has removed.

Rewriting all manifests at the first start would take hours at 900 million keys, and need its own recovery. Instead the rows of format 2 stay valid: a manifest row tells its format by its length,
and a dataset moves with its next replacement, which is atomic already. `FORMAT` changes only with the first such row, so a node without datasets can still roll back.
On a full disk it may not be writable, and a standby never sees it. The commit therefore also carries an operation that earlier builds refuse.

## What each change gained

One run each, among 20 million keys, with the daemon on 2 cores of a machine whose host took up to half of their time. The figures are µs of the daemon's CPU a key.

| Change | Workload | Before | After |
|---|---|---|---|
| The difference | Replacement with 1% changed | 145 | 5.9 |
| Blocks decoded for a sorted batch of positions, and one read for a key and its holders | Removal of a dataset of 1 million; of 100,000 | 95; 103 | 11.5; 16.8 |
| The same batches | `deny`; `remove` | 58; 40 | 25; 17 |

A further change lets the holders' read also answer the lookup of the key, which was 24% of the profile of `deny`.

At 100 million keys a store with datasets took 78.7 bytes a key, and one without 45.4. [The rates there](../../docs/performance.md#bulk-commands) meet the targets of a replacement, of a large removal and of `remove`.
They miss those of a small dataset's removal and of `deny`.

**What stands in the way.** A key's holders can be in any table of its partition, and no filter covers them, so a removal copies and checksums one 8 KiB block of each: 38% of its profile is `pread`.
Batches share blocks only in small tables. Smaller blocks would cost scans and index memory.
