# Discovery without a lookup state machine

## Problem

A region's peers must be known before its keys are sent, and watched afterwards. A peer counts as live only once it has
answered, so every peer gets a query anyway. A separate iterative lookup per region would repeat those queries.

## Decision

Every visit starts with a query for a saved key of the peer's assignment. A named peer is visited if it would hold a saved
key, and a transfer waits while a pending candidate overlaps its assignment. Saved keys as targets need no table of hash
preimages, and work at any depth of clustering.

A subtree without known peers makes up half of the assignment of every peer beside it, so 21 random targets miss it with a
probability of 2^-21. In the planner's transcripts (500 peers, cold table), one key costs 62 dials and exactly 21 records,
and 2,000 more keys cost 996 dials and exactly 42,000 records. The price is two visits per peer on a cold start.

## What failed

- **Audits hid whole subtrees.** A due audit replaced the visit's query, and asked for an old key. With one old key and 2,000
  new ones, all 21 holders of the old key asked for it again, and were sent half of the keyspace: 392 of 500 peers found,
  51,540 records, and some keys on none of their closest peers.
- **The first fix changed nothing.** It ordered the audit and the lookup by distance to one random position. The audit's
  position came from the bucket summary, which cannot tell old keys from new, so the two always tied. Confining the audit to
  that bucket fixed it.
- **Few keys and many dead routing entries.** With 10 keys on 2,000 peers, 30% of them unreachable, every reply listed the
  same 20 entries, and the worst key had 12 holders. When failed peers fill a reply and no saved key lies in the next
  subtree, the visit now makes a second query into it, with a key found by hashing (at most about 65,000 hashes). The worst key
  then had 20 holders, for 865 dials instead of 389. A node with keys everywhere never makes that query.
- **Canaries eroded the table.** An offline node visited one random live peer per round and marked it failed: after 30 minutes 44
  of 200 peers were left, and after 11 h the single remaining region was swept whole (21,000 records instead of 10,857).
  Failures during a confirmed outage are now ignored.
