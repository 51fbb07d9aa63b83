# Denials, syncs and datasets across shards

## Denials

One log in the bucket, which shards apply in order. A shard commits only the entries that have keys of its own, and the index at least every 32 entries, so a take-down of one key costs one commit for each provider.
A call reads the registry after its append, because the member may not know a provider that another has added. An allow is never refused for overload: it would hold up every later denial.

**Checkpoints.** A new provider replayed every entry, at five a second and shard. A checkpoint now has the denied keys, and the entries before it are deleted.
Deleting from a log of conditional writes has a trap: a process with an old head creates a deleted index again, and succeeds. A read or a write therefore counts only after a listing from its index shows no checkpoint.
The checkpoint is named to sort among the entries, so one listing finds it and the head. That also ended the cheap poll by a read of the next index, which cannot tell a deleted entry from a future one; the poll is a listing every 5 s.

A shard behind a checkpoint applies the difference in two commits, allows first. A difference of both kinds spans at least two indices, so each commit has one.
The model found that a checkpoint whose deletions failed was not cleaned up until the next one.

## Denylists

| Option | Why not |
|---|---|
| One member scans all keys, and logs what matches | It moves every key over the network at each change, and needs an election |
| The member that gets a call screens it | With a list that is a minute older than the owner's, it passes a key after the owner's scan |
| **The owner of a shard screens and scans, outside the log** | Chosen. It is a single node's mechanism, with one poll for all shards of a member. A member with another list enforces that |

## Syncs

Each shard runs the sync of a single node, and waits between its plan and its first change. The member that has the request sums the plans and applies the guards.
Every step can be repeated, which first hid a way to lose keys: a start that arrived again at the shard's next term began an empty session under the same name, and the rest of the input then passed for all of it.
Steps now name the session's instance. The seeded model fails at seed 4 without that. [A late start](../bugs/cluster/cluster-7-sync-waits-for-a-failover.md) was another.

## Datasets

| Option | A small write costs | Datasets of 20 keys a second |
|---|---|---|
| A journal for each name in the bucket, until "Apply a cluster's calls once, and keep datasets at home shards" | A listing, a read and two writes of its own, whose objects stay, and two commits at each shard of its keys | 150 at one member |
| **A home shard keeps the record and the intent** | Three commits there, the last after the response, and two at each shard of its keys. All are shared | 1,840 to 2,080 in six runs on 14 members of 2 cores |

A listing read an object for each name that was ever written. It now reads rows: 19,000 in 0.15 s. The price is latency: a lone write takes about 0.7 s, and one under load 1.3 s.

- **The home drives recovery, not the shards.** With journals, a shard that had a stage asked for its outcome, so a shard that only had to drop the dataset staged nothing to be reminded. That needed disk space.
  Now the next call of a name opens only once all shards have applied the last outcome. Shards need no sweep, a removal is one commit and its decisions, and a removed name has no record.
- **The generation** is twice the home's next commit number, so it increases without a record. The odd numbers fence additions.
- **Shards are sets of positions, and only the total is counted,** so a split rewrites no record. An addition asks the dataset's other shards for their counts. A failed one is counted by its abort.
- **A call opens before it reads its input.** Reading first would tell the home which shards an abort must reach, but a stalled upload could then follow the removal that should have ended it. The abort of a lost member's call goes to all shards.
- A part that meets a split goes to every child, also one without its keys. Otherwise that child would miss the end of the input, and drop its stage.
- An addition could have been a replacement by the union, with one code path. That costs the whole dataset for each addition. It writes directly instead, after an abort of its own generation has shown that no later call has been at the shard.
- A shard numbers its inputs, so a new owner refuses all but the first. A small dataset therefore survives a failover, and a large one is sent again.

The model runs four keystores and three members, with failed, delayed and repeated requests, lost responses, cut connections, cancelled calls, new terms and an outdated shard map.
It checks each dataset's keys and count, that no replacement is accepted twice, and that no key, record or job is left. In 200 seeds, 4,058 confirmed calls were read back and 1,727 failed, with no violation.

**Millions of datasets.** A large dataset is on every shard, and a shard indexed each in 37 to 56 bytes of memory: 2 GB for 4 million on a member with nine shards. Pages of consecutive IDs take 10 bytes.

## What stands in the way

[The CPU of the parts](cluster-ingest.md) limits the rate. Each shard keeps the last decision of every name on disk, also of a removed one, because a paused member may send its input at any later time.
Deleting it needs a lease on the intent, which bounds the deadlines of the inputs.
A floor of the forgotten generations for each range of homes would need no clock, but only for names without a dataset. An addition writes its decision before its dataset, so that row could be evicted in between. A late copy
of an old removal and a slow new one would then both be below the floor, and the shard could not tell which to apply. It was not built.
