# The main job on 14 nodes

## The question

How does the main job run on 14 nodes with the scheduler by value and keystore format 3? One machine cannot answer it: the 14 daemons and their 60,000 peers need 120 cores,
and the faults are those of machines. `reference-fleet` takes 33 machines of 4 cores for 85 minutes.

The run showed that probes can starve new keys. A second question followed: does the load meet the targets once that is fixed? It needs only the first half of the scenario.

A third question is for `7e60089`, two revisions of the scheduler later: does the whole scenario pass, and does it meet the targets for 90% findable and for the use of the link? [It does not](#the-third-run).

## The runs

Each is one run on AMD EPYC virtual machines. Hours are simulated, at 10x. Tunnels between the machines took 0.3 to 0.6 cores of each, and the host stole 1 to 56% of a machine's CPU time, which changed during a run.

| Run | Build | Covers |
|---|---|---|
| A | `57bfdd9` | All 11.7 h. An eighth of the peer machines was destroyed at 6.3 h, three nodes lost power at 7.4 h, and another eighth was cut off from 7.7 to 8.7 h |
| B | "Upload and apply separate copies of a split's commits" | The first 6 h, on other machines. It adds the keystore's own tables, a bound on the probes' share of the visits, and a cheaper planner |

| | Limit | Target | 0517994 | A | B |
|---|---|---|---|---|---|
| Half of the keys findable: half, 13 and all of the nodes, h | 1.4 | | | 2.7; 3.7; 5.7 | 2.5; 3.0; 3.2 |
| 90% findable: the first node, half and 13 of the nodes, h | 2.5 | half 4.5 | 4.8; 6.3; never | 4.2; 4.9; never | 3.8; 4.4; 5.9 |
| The last node | 2.5 | 5.5 | 84% at 11.7 h | 72% at 11.7 h; four never reached 90% | 78% at 6 h |
| Link use until 90%, by node | | 90% | 52 to 82% | 39 to 85% | 58 to 91% |
| Checks of P2 that failed | | none | 20 of 977,416 | 2 of 1,381,695 | 2 of 985,703, of one key |
| Peak RSS, MiB | | 1,024 | | 1,803 | 1,552 |

P1 and P3 to P6 held in both, with all 1.3 billion keys listed. The limit is 15 records of 91 bytes a key at 1 Gbit/s. A new key gets 19 before it is due, which alone takes 3.2 h for 90%,
and the churn then asks for repairs.

In A, every due key was findable 1.4 and 1.6 h after the two losses of peers, of 2 h allowed, with as few as 9 holders in between. Two more dips of one key each fell into the suspension after the heal.
The burst took 34 real minutes to become findable (p99), as with 0517994, and its calls 2.0 s (p99).

## Where the time went

Until a node had 90% findable, or until the end:

| Share of a machine's time, % | Computing | Idle | On disk | Stolen |
|---|---|---|---|---|
| A | 53 to 74 | 10 to 30 | at most 1 | 5 to 37 |
| B | 54 to 72 | 12 to 33 | at most 1.2 | 3 to 33 |

The peers' machines were 28 to 42% idle in B, and the simulator lagged by at most 0.011 graces.

| In the first 5 h | Dials and handshakes | Planner | Encode, encrypt and write | GC | Queries | Commits and compaction | Scans |
|---|---|---|---|---|---|---|---|
| CPU in A, % | 25 | 16 | 13 | 11 | 10 | 10 | 4 |
| CPU in B, % | 25 | 16 | 14 | 12 | 10 | 5 | 4 |

In B a mean of 166 visits waited for a dial, 65 for a query's reply, 82 for an acknowledgement or a write, and 29 for the planner.

**Visits are the limit, and the link only on the best machines.** At 10x the probes alone need 343 visits/s, and a node made 260 to 700, the fewer the more CPU was stolen.

| B | Nodes | 90% findable, h | Link use, % | Stolen, % |
|---|---|---|---|---|
| No small calls, little steal time | 4 | 3.8 to 4.5 | 79 to 91 | 5 to 14 |
| No small calls, much | 3 | 4.4 to 5.6 | 67 to 81 | 21 to 33 |
| Small calls, and a first bulk transfer within 72 real s | 3 | 3.8 to 4.4 | 80 to 91 | 3 to 11 |
| Small calls, and one after 144 s or more | 4 | 5.1 to never | 58 to 73 | 8 to 23 |

The last ones had more work, as every small call costs 20 dials, or a slower machine. In A all five nodes that needed over 5.4 h had small calls.

## What the runs found

| Finding | Evidence | Since |
|---|---|---|
| Overdue probes took every visit | In A, a node with 55% steal time sent no bulk transfer for 816 real s | Fixed in B, where none took over 168 s |
| Keys were released where the discovery had not arrived | In B, half of the nodes sent 128 keys a minute for their first 100 s | "Release a bulk load behind the discovery, and a small backlog at once". In a run of 4 real minutes with 7 nodes of 30 million keys, each had then sent a million records within 23 s. Five used 90 to 98% of their link, and RSS stayed under 825 MiB |
| False departure alarms synchronized the probes | In A, dials swung between 114 and 1,175 a second, and records halved in each wave | Fixed in B |
| A visit carried only its best records, although the link was not full | In A from 4 h on: 750 records a dial against 2,600 in the load, and 340 to 490 Mbit/s with 500 million records owed | "Send all that a peer needs while dials take the connections"; not run at this size |
| Visits queued for the planner's mutex during the load | 50 to 270 of 504, although the planner used 0.4 cores | The longest hold was still 1.0 s in B |

A wrong guess: the late first transfer was blamed on the probes. B showed it before any probe was due.

## The failed checks

The oracle attributes all four to overload. They were on nodes with small calls and a backlog of several hundred million records, before any fault.

| Run | Findable; at 14 holders, h | The six peers without the key |
|---|---|---|
| A | 1.5; 5.7 | Three old ones, and newcomers of 35, 6 and 3 minutes. Four got it within 10 minutes |
| A | 2.8; 6.2 | Two old ones, and newcomers of 5 h, 2 h, 1.7 h and 2 minutes. Two of those never got it in the run |
| B | 0.8; 4.3 | Five old ones, and a newcomer of 1.6 h. Five got it within 41 s of each other, 6 minutes later |

So the urgent repair works, and the repairs of the 17th to the 19th holder wait for hours while new keys still get over half of the link. The reports cannot tell whether the node
had noticed the departures and ranked those repairs too low, or had probed too late. A trace in virtual time showed [the latter](few-visits.md).

## The third run

Run C, at `7e60089`, covers all 11.7 h with the faults of A. **P2 failed 21 of 1,572,926 checks, all after the heal.** None failed before the first fault, where A and B had failed. P1 and P3 to P6 held, with 1.307 billion keys listed.

| Hours until a node's keys are findable | Limit | First node | Half of the nodes | 13 of 14 | The last | Target |
|---|---|---|---|---|---|---|
| Half | 1.4 | 2.2 | 2.5 | 3.5 | 3.8 | |
| 90% | 2.5 | 4.1 | 4.6 | 6.2 | 9.9 | Half 4.5; the last 5.5 |
| 99% | 2.8 | 4.5 | 5.2 | 10.6 | 10.7 | |

| Until 90% | Nodes | Hours | Link use, % | Computing, % | Idle | On disk | Stolen |
|---|---|---|---|---|---|---|---|
| Without small calls | 7 | 4.1 to 4.8 | 83 to 95 | 57 to 76 | 15 to 37 | at most 1 | 4 to 13 |
| With small calls | 7 | 4.6 to 9.9 | 60 to 86 | 69 to 78 | 12 to 23 | at most 1 | 5 to 11 |
| The peers, in the first 5 h | | | | 59 | 33 | 0 | 8 |

**The last ones were last because of their small calls.** Those began at 0.5 h, before the discovery had ended. On each of the seven nodes the load then fell to between 13,000 and 570,000 records/s in its worst minute, from about 1.3 million.
The slowest discovery took 10 real minutes, against 4 to 7 on the nodes without small calls. [Few visits](few-visits.md#small-calls-during-the-discovery) has the mechanism. The last two nodes had not finished when the burst and the faults began.

| | 0 to 5 h | 5 to 6 h | 6.8 to 10.7 h | 10.7 to 11.7 h |
|---|---|---|---|---|
| A node's cores; records/s; dials/s | 1.8; 1,154,000; 502 | 2.0; 926,000; 493 | 2.2; 748,000; 408 | 2.1; 631,000; 511 |
| Highest RSS, MiB | 923 | 1,014 | 1,142 | 1,152 |
| CPU for GC; the planner, % | 16; 12 | 26; 13 | 31; 20 | 31; 15 |
| For dials and handshakes; queries; records and scans, % | 23; 13; 19 | 22; 12; 18 | 16; 9; 15 | 20; 10; 15 |
| Visits that wait for a dial; an acknowledgement or a write; the planner | 192; 127; 19 | 141; 140; 35 | 121; 71; 76 | 142; 73; 46 |

The burst's calls took 1.4 s (p99), and its keys were findable after 34 real minutes (p99). The departure came 20 simulated minutes into it.

### Why P2 failed

The heal suspends P2 until 10.7 h. From then on up to 6 sampled keys at a time had 13 or 14 holders, on four nodes with small calls. The node with the most steal time, 26%, had 16 of the 21.

| From the heal until 10.7 h | Nodes | Dials/s | Failed checks |
|---|---|---|---|
| Small calls, and no restart | 6 | 173 to 458 | 21 |
| No small calls, and no restart | 5 | 402 to 656 | 0 |

The probes of 52,000 peers every 91 to 99 real seconds need about 550 dials/s. An hour after the heal, five of the six nodes knew only 45,000 to 48,000 of the peers, and three of the five others knew all.
The three nodes that lost power were not judged afterwards, because a kill suspends P2 for an interval and a grace.

The six nodes were short of memory as well as of CPU. One had 559 MB of live heap: 120 MB in the keystore's unflushed runs, 141 MB of peers, and 74 MB of the ledger's sets.
That leaves little garbage within the runtime's budget of 784 MiB, so the collector took a third of the CPU, and 13% of it was assists, which also run under the planner's mutex.

**What stands in the way:** the CPU time of a visit, ten times as many of which are needed at 10x as in real time, and the collector's share at this heap size. A run with `GOMEMLIMIT` raised would separate the two. None was made.

## The limit on a link

The first attempt was stopped after 6 minutes. The cap of 1 Gbit/s was applied behind the machine's interface, and dropped 27% of a saturated node's bytes. The oracle's polls timed out, so it
recorded a node's outage and partitions that had not happened, and would have suspended P2. With 0517994 no link had been saturated. A token bucket of 985 Mbit/s on the interface queues
about 5 MB and drops nothing, as a network card does. All runs above have it, so 98.5% is their highest possible link use.

## The final key check

It took 85 s in A, whose peers were removed at its start, and 4 minutes in B, whose nodes went on announcing. There the simulator used at most 0.7 cores a node, so its one parsing goroutine is not the limit.
The daemon writes the listing from one goroutine too, at the same 0.3 µs a key, and it competes with the transfers. A parallel parser was therefore not built.

## A rehearsal of `fleet`

Three node roles with 80,000 keys each and 400 unmodified servers in ten swarm roles ran on 4 shared cores at 300x, with the scenario's pause and kill, a power loss, a destroyed role and a partition.
The oracle detected each fault. P1 to P4 and the floor held, with 686,980 checks of P2. P5 and P6 failed on one node, which [waited for its witness](../bugs/ownership/owner-23-start-after-mass-departure.md) after the kill.
