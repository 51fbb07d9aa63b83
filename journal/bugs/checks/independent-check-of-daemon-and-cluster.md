# An independent check of the daemon and the cluster

A model that wrote none of this code took [P1 to P8](../../../docs/promises.md) and [C1 to C8](../../../docs/cluster.md#promises) from the docs. It recorded what clients sent and got, and what unmodified DHT servers received,
while real processes failed under load. It extends [the previous check](independent-check-of-store-and-cluster.md). The checkers use nothing from `internal/sim`, and are not in this repository, because their interleavings vary.

The final run used commit 5f0450ca, "Record the unbroken run of the full-size node", and took 20 minutes with eight parts at once on 9 cores. The host withheld almost all CPU time for about 70 s of it. All figures are measured.

## Findings

| Finding | State |
|---|---|
| **P1.** A deny and an allow at once left a dataset's key neither denied nor saved. It showed as one call that could not be linearized among 74,378 | Fixed as [STORE-23](../keystore/store-23-allow-beside-deny.md). No release has it |
| **P8.** A restore drill that missed only the 4 heartbeat peers took the identity from a running owner: after 302 s by default, as in 0.3.0, and after 91 s with the first fix of OWNER-23 and an interval of 22 minutes | [Fixed](../ownership/owner-23-start-after-mass-departure.md#what-the-first-fix-got-wrong). Six drills stayed stale through 380 s |
| **P8.** That first fix verified an old disk in 0.7 s, if its holders had departed and it missed the later ones | Fixed by the same commit |
| **P8.** A backup has no saved holders. The network grew almost threefold after the owner's last lookup, and the drill could not reach the owner's 20 holders. It saw no witness, and `resume` took the identity at once. An empty disk passed in the same way when only 3 holders were left | **Open**, OWNER-46. 0.3.0 does the same with the backup |
| **P7.** On a full link with a grace of 12 s, a restarted server lacked the gateway's address for 17 s. In another run, audits after the node's restart were over two graces apart in 178 of 29,281 checks | **Open**, PLAN-76. Not traced |
| With 24 clients of `deny` and `allow` and [random delays](#the-single-daemon), almost none of those calls succeeded for about 90 s during a split. Listings of the denial log timed out at a MinIO whose cores were saturated, and most provides and removes still succeeded | **Open**, CLUSTER-9. Not traced further. The calls succeeded again by themselves |
| A listing of a dataset that is replaced meanwhile can get 500 without a code | **Open**, CALL-29. It is no wrong answer |

## The single daemon

**Histories.** Two or three daemons with 70 servers take every kind of call on skewed keys. Each key's calls must be linearizable, counts included. An oracle has every record's arrival, and each key's 20 closest live servers at every second.
Daemons are killed, stopped, paused and cut off. Servers churn, and join, leave, restart, move, lose records or are partitioned in masses.

| Checks | 9 minutes on ed7e7d1e | Final, 8 minutes | Final, at 300 kB/s |
|---|---|---|---|
| Calls | 74,378 | 70,012 | 25,884 |
| P2: a due key has 15 holders | 812,721 | 649,877 | 225,414 |
| P3: a record's stream opened before any removal | 3,390,717 | 3,081,654 | 1,777,217 |
| P5: refusals | 0 | 0 | 164 |
| P6: seconds with stats | 1,561 | 1,352 | 563 |
| The floor | 186,321 | 155,068 | 44,068 |
| Violations of P1 to P6 and the floor | STORE-23 | 0 | 0 |

The first final run gave no verdict: at the end of the host's stall, a request to a daemon on a backup lost its connection, which the harness does not survive. The table has the second.
At 300 kB/s, resends also missed the checker's bound of two graces. The docs promise none behind a backlog.

**Random delays.** A build overlay sleeps for up to 1 ms at the start of a changing 30th of about 620 methods of the keystore, the node and the router, and the clients contend for six keys.
That gave 12 violations in 2 minutes before STORE-23's fix, and none in 242,902 calls after it. Without the delays, the bug had shown once in 9 minutes.

**Old disks.** Each seed has its own 26 to 120 servers. A disk is copied, the owner goes on, the network grows or departs, and the old disk starts behind a partition of 28 s. It must confirm no call and send no record.

| Outcome in the final run | Seeds |
|---|---|
| The old disk is stale, or still waits | 80; 6 |
| It passes, because no saved or close holder has a later witness (KB9) | 4 |
| It passes although one has it (OWNER-46) | 2 |
| A current disk is verified, or still waits after 40 s. None was stale | 9; 7 |

**Other load scripts**, without a violation: 25 rounds of power losses, I/O errors and full disks; two damaged files; failovers with a bucket; the commands through 263 resets; upgrades and backups; the plugin; lookup peers; the ledger; the connection cap.

## The cluster

The workload and the checks are those of the previous check, with MinIO.

| Run | Adds | Faults, earlier and final | Linearized operations |
|---|---|---|---|
| Adoption, zones, full disks | A node of 0.3.0 takes calls until it exits. Followers must be in another zone, and whole zones fail. 33 faults fill a member's disk, 14 of them with a restart | 94; 49 | 45,954 |
| Clocks | Wall clocks are up to 7 minutes off, step forward, and in two runs change at each start | 74; 33 | 30,869 |
| Large shards | 4 million keys in two shards, with tables, split twice. Commands change 19 million keys, and every listing must equal the model | 36; 28 | 22,594 |
| Denials | 2,079 overlapping sequences of denies and allows accumulate while shards have no owner, and are folded. One run has a checkpoint | 90; 29 | 16,069 |
| One fault at a time | The default lease, and a cap of 10 dials a second | 0; 8 | 16,395 |

**No confirmed call was lost or undone in these 441 faults**, and no check of P2, P3, zones or caps failed. One command gave up during the host's stall, and seven calls failed for 170 s in the split above.
At the default lease the longest write took 9.0 to 16.6 s after a loss, and at most 1.0 s after SIGTERM or a drain. A provider that was added last took its first write after 3 to 30 s, and after 97 s before the denial log was folded.

## The checkers can fail

| Injected defect | Checks that failed |
|---|---|
| A history with a lost key, an ignored removal, dropped records, saved refusals, wrong counts or a surplus socket | P1; P3; P2, P6 and the floor; P5; the counts; P4 |
| `resume --take-over` on the old disk | P8 |
| The bucket rolled back | C1, also on the large shards; C5; C6; P3; the sync's check |
| A doubled lease, no zones, no cap on dials, a lower bound on sockets, no gateway, dropped records, and changes to the adopted data | C2, zones, C7, C8, P2, adoption |

The checks of C3's pause, of `FindPeer`, of a dataset listing's atomicity and of P2 on the large shards were never seen to fail.

## The regression scripts

130 of 134 pass unchanged, at 7e60089 and at the final commit. Those of STORE-2 and STORE-12 look for files of the earlier format, CALL-1's write ends before its interrupt, and PEER-2's gateway lacks CORS.
Their [adapted copies](changed-checks-review.md) pass at both commits.

"Refuse a table row whose key column is empty" followed the final run, so the 12 scripts of inputs ran again. Eleven passed. That of INPUT-8 polls every 50 ms for a walk of a directory, missed it, and so
never set its trigger. A copy that polls every millisecond passed.

## Not covered

- P7's fetch by a stock client from a single daemon, and the deletion of an owner's records at batch peers by an old disk.
- Power losses of members; a full disk other than tmpfs; shards of over 2 million keys, and their periodic snapshots; P2 on large shards with more than one server.
- Clocks that step back in a running process or run at different rates; members of different versions; denylists in a cluster; any bucket but MinIO.
