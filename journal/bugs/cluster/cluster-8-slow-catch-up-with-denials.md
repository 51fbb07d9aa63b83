# CLUSTER-8: a shard applied the denial log at one entry a commit

A shard takes no write before it has applied the denial log, and commits at most five times a second. A provider that was added after 1,116 denials and allows therefore waited 200 s.

At the start of a term, the entries now become one commit of up to 50,000 keys. With two shards, 1,100 entries and a bucket 30 ms away, the first write is confirmed 10.2 s after the member's start, in virtual time.
About 4 s of that are the reads of the log, 16 entries in two round trips (calculated), and 1.6 s the last eight entries.

| Option | Verdict |
|---|---|
| A deny of all keys at the next index, and then an allow at the last | Rejected on paper. The first commit skips the entry at its index if that is an allow, and a late commit with the same index makes the keystore ignore it silently |
| Only the difference between the log's last state and the shard's, as for a checkpoint | Rejected. A deny and an allow that both wait for a failover would succeed and leave the key saved, which no order of the two explains. A checkpoint covers no call that still waits |
| **One commit with the combined effect on each key** | The shard's state is always that of some index, so a crash or a late commit needs no rule. It took one more case in the catalog |
| Folding during a term too | Rejected. Concurrent calls would lose their counts, and a lag within a term blocks no write |

A folded entry has no counts of its own, so the last eight entries with keys of the shard stay separate: their calls may have waited for the failover. If more wait for one shard, the earlier ones succeed with counts that omit it.

A shard also committed its index after every 32 entries without keys of its own. It now does so only at the end of a catch-up.

The model test lets calls pile up while a shard has no owner. It fails if the fold skips its first entry, commits a later index, keeps a key whose denial has ended, or lets an allow outlast a later deny.
