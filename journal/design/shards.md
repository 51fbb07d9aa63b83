# A node as one shard of many

A cluster divides one provider's keys by keyspace prefix, and a process runs many such shards. Three things in the node stood against that: it assumed the whole
keyspace, it owned its limits, and its standby was a closed keystore. All runs below shared 8 cores with other work, at a load average of 45 to 90 on 32 cores,
so counts are exact and times are upper bounds.

## Scope

**The problem.** Two nodes with one peer ID and disjoint halves of 4,000 keys left 1,933 records on a batch peer: each deleted what its own keystore lacked.

**The change.** One intersection, of each peer's assignment with the scope, confines transfers, probes, discovery and renewals, because all of them derive from assignments.
These needed more:

| Place | Why |
|---|---|
| The sweep cursor | It would cross a scope of 6 bits in 21 minutes and then idle. It now drops the scope's bits, so the slots fill the interval |
| The prune at a batch peer's quota | It compared the whole keyspace, without any assignment |
| The query key of last resort | It was the node's own ID, so 64 shards would all have probed its neighbours. A shard without that ID uses a key of its scope, and keeps no anchors |
| Forgetting departed peers | It ran at a region's slot, and the peers outside the scope have none |
| The size estimate | It preferred the count of live peers once no candidate was left |
| Samples, key status | Strata over the whole keyspace put a sample into one window, and another shard's key read as "not saved" |

**A wrong guess.** An unreachable prefix was expected to look like an outage of the node. It does not: the canaries include the bootstrap peers and the peers
on the lookup's path, which lie outside the scope (`TestUnreachableScopeIsNoOutageOfTheNode`). No rule was added.

**The cost to the peers,** with 20,000 stock peers, 10% undialable entries, 5% hourly churn and 200,000 keys in virtual time. The 64 shards ran as 14 processes, and the
counts include the first announcement. 200 sampled keys were findable at the end of each run. Each row is one run.

| Duration | Dials a peer: one node; 64 shards | Records a key | Build |
|---|---|---|---|
| 24 h | 66.45; 67.71 | 64.93; 65.23 | "Measure what shards cost their process and the peers" |
| 4 h | 13.00; 13.43 | 29.24; 29.46 | The same, with the shared link |
| 4 h | 13.07; 14.06 | 29.27; 29.36 | "Plan a member's disk for the shards that it follows" |

The excess is the peers at the edges of a scope, which two shards visit. It grows as a scope nears the size of a region, and below that every shard visits the same peers.

**Many shards on one peer.** With 64 shards and one batch peer, visits failed with "too many concurrent streams": the peer allows a provider 8. It showed only under the race detector,
which made transfers overlap. A host now runs two sessions of shards with a peer at a time. More than four members can still exceed the limit in a network that small, and then retry.

**The backlog** first kept its summaries for all 65,536 prefixes, which was 10 of an idle owner's 12 MiB. It also estimated the keys that arrived during a release as if they were
spread over all of those, which is too low by the number of shards. Its trees now have the scope as their root, and an idle owner takes 1.9 MiB.

## Shared limits

A member has one host for each provider. Dividing the connection cap among the hosts was rejected on paper: a provider in a repair would get a quarter of the connections while the others idle.
The pools instead share one limiter, one list of idle connections and one mutex, so a pool that needs a permit closes the idle connection of another. Only each host's inbound share is subtracted.
The first design counted the users of a pool, to close it with the last. Keeping it until the process ends is shorter, and the idle timeout closes what a shard leaves.

A planner plans with its scope's share of the dial rate. With the whole rate, each of 64 shards would conclude that dials are plentiful.

## The follower

**The problem.** A standby wrote the commits as a log segment, and reopened its keystore to replay them: every 30 s, and again at its promotion. That costs a read of all filters, and a move has 3 s.

**The change.** `Store.ApplyCommits` decodes each record and publishes it through the function that an owner's commit uses. The store's replicator is a switch, which the claim sets.
The release entry is written before the keystore closes, because closing can wait for a compaction.

| How a batch reaches the disk | Verdict |
|---|---|
| Append all records, and sync once | Unsafe. Recovery takes a torn record that intact ones follow for damage, and would restore the whole store |
| A new segment for each batch, renamed into place | One file a second, which only a flush removes |
| One sync a record | Replaying 300,000 entries after a restore would take minutes |
| **One sync a record up to 256, and a segment above** | Chosen |

Two daemons, MinIO on loopback, 5,000 keys/s in calls of 100, the default lease, three alternate runs each. No acknowledged call was lost.

| | 0517994 | Now |
|---|---|---|
| No acknowledgement after SIGKILL | 16.3, 16.2, 16.9 s | 15.8, 16.0, 15.5 s |
| The same after SIGTERM | 2.7, 2.3, 1.6 s | Under 1 s, the shortest gap that the checker lists |
| The standby's CPU in the first 40 s | 1.66, 1.67, 1.75 s | 1.95, 2.16, 2.13 s |

The standby's CPU rose by a quarter. This store had 200,000 keys, so reopening it was nearly free, and the syncs are new. No large store was measured.
A loss cannot be much faster than the lease. A planned move of a shard with a bucket 30 ms away took a median of 0.74 and 0.99 s in two runs of eight moves, and at most 1.14 s, the next call included.
Its limit is about 15 sequential requests, or 0.45 s. Four of them are the checks before a claim, which could run concurrently.

**What a reopening also did.** It found damage in the follower's log or state file before the promotion. Now the next start or the next snapshot finds it, and the bucket repairs it.
`TestOwnerWithFailingDiskGivesUpLease` failed only the creation of files, which a promoted store no longer needs. It now fails writes too.

## The commit interval and the deadline

A shard's committer waits 200 ms between two commits, and the calls that arrive meanwhile share the next. A sliding window of five commits a second would serve a lone dataset write faster,
but under load it commits five times and then stalls every call for most of a second.

A write's deadline is that of its context. The committer compares it with both clocks while it holds the lock that orders commits, because the context's timer fires late after a pause.
A write that passes the check precedes every later call of its term, and the fence rejects it in any later term.

## The gate

Nineteen booleans decided whether a node could confirm or send. The first design had one current state, the most restrictive. That is wrong for a node that is both fenced and stale:
a fenced node may acknowledge a commit that the bucket has, and a stale one may not. States therefore apply together, and an action needs all of them to allow it.

## Adoption

An old standby must not claim a bucket that a cluster has adopted. A log entry of a new kind would stop only a standby that reads it, and one that restores a later snapshot does not.
Every node reads the history object before each claim, so adoption writes a further one with the same ID and a format that single daemons refuse. A standby that has read the old object can still
win that one claim, but none after a shard's, because it reads the history after the entries. The model checks that in 60 seeds, and fails without the read.
The release 0517994 was adopted in one run, and then refused the bucket.
