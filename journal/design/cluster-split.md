# Splitting a shard

## The problem

An adopted node is one shard of up to 900 million keys, and a cluster that grows needs more shards than it started with. A split may delay writes for 10 s, must send no record again, and must survive a crash at any step.

Two things made it hard. The ledger says that a peer has every key up to a commit, so the children must keep the commit number of each key. And a dataset's manifest and key count cover the whole shard, so a commit of the parent is not valid in a child.

## The keys

Only the last option was built. The others failed on paper.

| Option | Verdict |
|---|---|
| Provide the keys to a new shard through its log | They get new commit numbers, in the order of their positions. No mapping of the ledger to those is monotonic, so every peer that lags by one commit would get all of its records again |
| Let the children share the parent's files, and filter each read | A scope fixes the 128 partitions, so a child of 6 bits would use two of them for ever |
| Refuse dataset writes from the snapshot to the end | Minutes for a large shard |
| **Convert row by row, and keep each row's commit number** | One filter serves the snapshot and each later commit |

The guess had been that manifests cannot be filtered. They can, if a child keeps every chunk under its index, even an empty one, and every record. Only a record's key count then needs state: the filter counts the keys of the chunks that it has passed.
A commit is sorted by position, so its chunks can follow the record that counts them; the filter therefore takes the chunks first. The price is that each child has a record of every dataset of its parent.

A child's partition is filled by one flush of one run, so the split needs nothing of the tables' format. That format was replaced while the split was being written, and its code did not change.

## The commit point

| Option | Verdict |
|---|---|
| Seal the parent, and then finish the children | After a crash another member must redo the copy while writes wait |
| Upload incremental snapshots until the last is small | A compaction between two of them makes the pause unbounded |
| Make each child an ordinary owner that replays the parent | One sequential write for each of 5 commits a second, at about 90 ms each, catches up too slowly |
| **Build complete, unpublished histories, and name them in the parent's last entry** | Before that entry nothing has happened. After it, whoever reads it finishes the split with idempotent writes |

Nobody else knows the children's logs, so their entries are written 16 at a time. The registry changes only after every child's history is published: a member would otherwise seed an empty one.
The parent's claims and last entry stay, so a paused process can neither write nor claim. The request is a prefix length in the registry, which each owner works toward, so no coordinator has to survive.

## The ledger

A child starts from the parent's entries, clipped to its scope. Its sweep has other slots, so a record could have waited for almost two intervals, and for three after two splits, which exceeds its lifetime.
Inherited entries therefore renew by age, as those of a repair do. With a batch peer, the two children of 1,900 keys sent 102 records for 100 new keys, and deleted none of each other's.

## What the tests found

| Test | Finding |
|---|---|
| The keystore's reference model, split at a random commit, down to 9 bits | Nothing |
| The replica's model with splits, 150 seeds | Nothing |
| Three members in virtual time, killed during splits, 40 seeds | A call that its caller had abandoned committed after the node closed. The check before the last entry caught it, and failed the split. It now catches up again |
| The same under the race detector | The keystore writes to a record that it applies, while that was being uploaded |
| Real processes and MinIO at 30 ms | A shard of a few thousand keys took 12 to 16 s, because the small files of each child's snapshot went two at a time. They now go 32 at a time, and for all children at once. That gain was not measured by itself |

## The cost, and what stands in the way

One shard of 8 million keys became eight in 32 s, on cores that other jobs overloaded, for 11.6 s of CPU on all members, the load of 2,000 keys/s included. Writes paused for 2.4 s, and for 2.8 and 3.0 s in two small splits.
By count, the pause is about 40 sequential requests to the bucket, 1.2 s at 30 ms, and up to a second until the other members read the heartbeat.
At that rate 900 million keys would take an hour, or 22 minutes of CPU (extrapolated). The limit is one read and one upload of about 40 GB, 6 minutes at 1 Gbit/s. The copy runs on one core, reads the parent twice, and ends before the upload starts.

- The copy holds one partition of one child in memory about three times over. That is 130 MB for 900 million keys in eight parts, and 500 MB in two (extrapolated).
- All dataset records are in one partition, and so in memory at once.
- A child has no follower until another member has restored it.
