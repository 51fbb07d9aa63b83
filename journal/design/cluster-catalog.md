# Denials, syncs and datasets across shards

## Denials

One log in the bucket, which shards apply in order. A shard commits only the entries that have keys of its own, and the index at least every 32 entries, so a take-down of one key costs one commit for each provider.
A call reads the registry after its append, because the member may not know a provider that another has added. An allow is never refused for overload: it would hold up every later denial.
The log is not compacted, so a new provider replays all of it, at five entries a second and shard if each has keys of that shard.

## Syncs

Each shard runs the sync of a single node, and waits between its plan and its first change. The member that has the request sums the plans and applies the guards.
Every step can be repeated, which first hid a way to lose keys: a start that arrived again at the shard's next term began an empty session under the same name, and the rest of the input then passed for all of it.
Steps now name the session's instance. The seeded model fails at seed 4 without that.

## Datasets

| Option | A small write costs | Against |
|---|---|---|
| A home shard keeps the record and the intents | Two commits there, shared with other calls, and two at each shard of its keys | The keystore has no such records, and the home shard becomes a coordinator with its own recovery |
| **A journal for each name in the bucket** | A listing, a read and two writes, and two commits at each shard of its keys | Requests are not shared between calls, and a listing reads an object for each name |

Only the second was built. The conditional write already gives what the home shard would: one order, and one decision. No lease or renewal is needed, because aborting is always safe;
asking the call's member whether it still runs only avoids aborting a live call.

- A shard that must drop the dataset stages an empty generation. Otherwise nothing would remind it after the coordinator's loss.
- An addition could have been a replacement by the union, with one code path. That costs the whole dataset for each addition. It writes directly instead, after an abort of its own
  generation has shown that no later call has been at the shard. The model fails without that check.
- A shard numbers its inputs, so a new owner refuses all but the first. A small dataset therefore survives a failover, and a large one is sent again.

The model runs four keystores and three members, with failed, delayed and repeated requests, cancelled calls and new terms. In 200 seeds, 3,909 confirmed calls were read back and 1,917 calls failed, with no violation.

## What stands in the way

The target is 2,000 small datasets a second. A write takes four requests and two commit intervals, and a member admits 96 uploads at once, which limits it to about 150 a second.
At $10 for a million writes, the home shard's shared commits would be needed for such a rate anyway. Journals are never pruned, and a removal needs disk space at its shards, because it stages.
