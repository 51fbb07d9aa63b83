# An independent check of the keystore, the cluster and the send path

A model that wrote none of this code listed the promises from the docs, and tested them with checkers of its own. They use nothing from `internal/sim`,
and are not in this repository: their interleavings vary, and a cluster run takes 15 minutes. All figures are measured, on 6 cores that other work overloaded.

## Findings

| Finding | State |
|---|---|
| A peer that offers TLS and fails its handshake, as one whose clock is an hour behind does, never got a large transfer. With a third of such peers, half of the keys had under 15 holders at a coverage of 1. 0.3.0 reached all | Fixed by "Fall back to Noise when TLS fails with a peer", and checked again |
| On a slow bucket, the log reads of restores delayed the renewals of 3 s leases, and shards lacked owners for minutes after the faults had ended | A member now bounds those reads. One later slow restore expired no lease |
| A shard applies one entry of the denial log in each commit. A provider that was added after 1,116 denials and allows took no write for 200 s | No checkpoint existed, because a process writes its first after 12 minutes. [Fixed](../cluster/cluster-8-slow-catch-up-with-denials.md) |

No confirmed call was lost or undone, and no key was listed twice.

## The keystore

**In memory.** One to four writers call a store with tiny buffers, 1 to 1,000 cached descriptors and filters from 1 byte. Each has keys of its own, or three share them.
The calls are provides, removes, resends, denials, allows, syncs, backups, and the additions, replacements and removals of datasets. Power is cut at a random write of a chosen kind of file, also
during a recovery or a repair, and 0 to 100% of the unsynced data stays. Writes fail with `ENOSPC` or `EIO` after a part of their bytes, reads with `EIO`, and opens with `EMFILE`. From 7bca55a on, a failed fsync drops its data.

The keys, counts, datasets and denials must equal the model's, with each writer's last call whole or absent unless it is an addition or a sync. After damage, keys may differ inside the reported ranges, and a dataset's keys may remain
outside them. Denials must survive one damaged table. The documented healing must then give the model exactly. Ignoring the fsync of tables fails both seeds that were tried.

**On ext4.** A store of 1.6 million keys that 0.3.0 wrote, with a dataset and denials, is continued by a process with 40 to 4,096 descriptors. A loop device is filled, or shut down without flushing its journal.

| | In memory | On ext4 |
|---|---|---|
| Commits | a240f46, 7bca55a, 45c1ad5 | a240f46, c6c9bd4 |
| Confirmed calls | 283,410 in 325 seeds | 1,998 |
| Power losses; kills | 4,690; 0 | 69; 27. 33 had a full disk, and 20 interrupted the migration |
| Failed operations | 33,990 | |
| Damaged files | 315 tables, 290 fingerprint files, 70 log segments, 59 `CHECKPOINT`, 58 `MANIFEST`, 48 `COMMIT`, 26 `FORMAT`, 14 `state.wal` | 18 tables, and fingerprint files in 12 rounds |
| Repairs; interrupted ones | 167; 234 | |
| Violations | 0 | 0 |

Not covered: format 1, and a file that reverts to an earlier version.

## The cluster

Four members with two providers run against MinIO and 26 unmodified servers, which note each record and when its stream opened. Clients use the commands, and HTTP with the documented repetition.

| Promise | Check |
|---|---|
| C1, C4 | The provides, removes, denials, allows and reads of 40 skewed keys are linearizable, by Porcupine. Listings have every confirmed key and no removed one, also after all members are wiped. Calls after a sync's start win. Concurrent calls count no change twice |
| C2, C3 | The longest write to all shards at a healthy member |
| C5 | Datasets are linearizable, and each listing is exactly one version. No leftover key remains. A refused sync changes nothing |
| C6 | A denied key stays denied at both providers, and at one that is added last |
| C7 | Each member's sockets are within its cap. No listing or count omits a shard silently. In a separate run, one member with 16 shards sent 33,000 records a second under a cap of 24 Mbit/s |
| C8 | A member serves 16 random blocks and refuses a denied one. `FindPeer` leads to a member. The member port refuses plain HTTP and a foreign certificate |
| P2, P3 | Saved keys have 15 holders. No removed key arrives on a stream that opened over 0.5 s later |

One to three members fail at once: killed, stopped, paused, wiped, or restarted on an old, another member's or a damaged disk; cut off from the others in either or both directions; cut off from the bucket, or only from its replies.
Some runs also pause MinIO. Each run with a short lease has two splits and 7 to 9 drains, with faults during them.

| Commit | Lease, s | Faults | Linearized operations | Safety violations |
|---|---|---|---|---|
| a240f46, one fault at a time | 15 | 10 | 20,547 | 0 |
| a240f46 | 3 | 70 | 20,040 | 0 |
| 7bca55a | 4 | 80 | 27,024 | 0 |
| 11beeba | 4 | 65 | 26,351 | 0 |
| 900943f | 5 | 59 | 36,348 | 0 |
| c6c9bd4 | 5 | 57 | 40,571 | 0 |

At the default lease the longest write took 3 to 17 s after a loss, and 1 s after SIGTERM or a drain. `FindPeer` led to a member within 8.3 s.
**Availability was not shown for the other runs.** In the first three, some calls failed for 170 s while MinIO and the members lacked CPU time, and two refused keys for capacity. In the last two only the added provider's first write did.

**The checker can fail:** rolling the bucket back by two rounds violated C1, C5, C6, P3 and the sync's check.

**It was wrong twice.** It counted a replacement that got 409 `dataset-removed` as applied; the two histories that failed are linearizable without that write. It also expected a sync whose member was killed to have ended
by the next listing, and one was applied within the following second. The docs allow both.

Not covered: shards large enough to have tables or snapshots, full disks of members, zones, adoption, the cap on dials, and clocks that differ.

## 19 holders

| Virtual runs | Result |
|---|---|
| 13 new scenarios with `--holders 19`: discarding, flapping, restarting, slow, clustered, early-expiring and batch peers; waves of churn, and its onset; a network that crosses 40 peers; a kill every 2 h; a trickle | Pass, with at least 16 holders |
| 30% of the peers discard 30% of the keys | 9% of the checks fail, with 21 holders too. Such peers pass most audits and are not replaced |
| `capacity-on-a-link` for 44 h with a departure of 15%, five kills, a third of the keys replaced, or churn that rises tenfold | Pass, with at least 16 holders |
| Seeds 20001 to 20028 with `--holders 19` | 27 pass. One is `overload`, with the default too |

## The send path

48 peers keep an exact bitmap of up to 500,000 keys. They speak TLS, Noise, both or QUIC, with Ed25519, RSA or secp256k1 keys. Some reset the stream, close the connection or stall in the middle of a transfer, and some reject TLS or hang in it.
Keys are provided and removed meanwhile, and the daemon is killed twice. On 665daef every key reached all of its 20 closest peers, no record was malformed, and no removed key arrived on a later stream.
