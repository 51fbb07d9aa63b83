# The main job at full size

All figures are measured on AMD EPYC virtual machines unless they say otherwise. A row without a range is one run. [The unbroken run](#the-unbroken-run) has the latest table.

## Before: 0517994

One node with 900 million keys on 60,000 peers, in real time, on 6 cores. It needed a patched simulator and phases that were started from outside. No key was lost, and none became due.

| Phase | Measured | Limit | Why |
|---|---|---|---|
| First bulk transfer | 380 s | seconds | All 66,667 routing entries are dialled first |
| Load | 3,320 s | 200 s of CPU | One flush goroutine |
| Half, 90% and 99.9% findable | 1,827, 3,186 and 3,803 s | 570 s of CPU | The load |
| A burst of 14.4 million keys | 22% findable after 13 to 19 min | 300 s of dials | Slow peers held 373 of 504 connections |
| 12.5% of the peers depart | 87% detected after 1,054 s | 300 s of dials | Only a visit finds a departure |

In the load, scans took 30% of the CPU, compaction 18%, and encoding, encrypting and writing 12%, which was 117 ns a record. 319 of 499 visits waited
for acknowledgements, and RSS peaked at 1,630 MiB. The report's CPU limit uses that cost of a record, and the 1.3 µs a key of the 200 s.
It counts 15 records a key, where the 570 s count 21.

Of 14 nodes with 90 million keys each, half had 90% of their keys findable after 6.3 simulated hours against a limit of 2.5, and two never had.
Their links were 52 to 82% used, and nodes with a trickle of small calls were the later ones.

## One command

| Needed | Built | Rejected |
|---|---|---|
| Phases that follow progress | Milestones, which the oracle reaches by the true findable share. The report sees a scenario with fixed times | Trigger files, which need a watcher and leave no record |
| 19 billion records at the peers | 4 bits for each record outside the sample | The expiring filter, at about 75 GB |
| Due keys within an hour | `oracle.due_after`, and `--save` with `--resume` | A generated ledger, which would tie the simulator to the planner's checkpoint |
| A link limit on sockets | The swarm processes share one clock for each node through a mapped file. A loaded node used 99% of it | `tc`, which needs privileges; a limit inside the daemon, which is then not hidden |
| CPU and waits | The daemon's pprof routes, so any build and any machine can be measured | Timers in the product |

The final key check lists 1.1 million keys/s beside 60,000 peers on 6 cores, and 2 to 3.7 million otherwise. Its parser is one goroutine, at 270 ns a key.

## A 30th of the node

30 million keys on 6,000 peers, with 3 cores for the node and 3 for the peers, on a machine with other load. No check of P2 failed. The departure suspends it.

| Build | Load: half, 90%, 99% findable, s | CPU a record, ns | RSS, MiB | Burst: findable p99, s; call p99, ms | After 12.5% depart |
|---|---|---|---|---|---|
| Limit | 33, by dials | | | 33 | 29 s of dials |
| 0517994, whose final keys were not listed | 100, 148, 165 | 628 | 757 | 39; 18 | 1.1% not findable after 71 s |
| Scans decode blocks directly | 101, 141, 157 | 542 | 708 | 43; 24 | |
| Flights by rate and RTT | 95, 141, 158 | 547 | 749 | 35; 48 | |
| Maintenance off the write path, and all changes below | 94, 130, 142 | 462 | 687 | 50; 33 | 0.8% not findable after 87 s |
| The scheduler by value | 66, 97, 110 | 392 | 675 | 48; 22 | all findable after 47 s |

With the scheduler of 0517994 the load sent nothing until discovery ended, and the repair was idle: 7 dials/s of 200, while keys stayed unfindable for the
remaining 176 s of the run. The last row is the only run that reached every milestone, and it passed.

| Last row | Load | Burst | Repair |
|---|---|---|---|
| Cores of 3 | 2.3 | 1.0 | 1.1 |
| Dials/s of 200 | 145 | 181 | 182 |
| CPU, %: encode, encrypt and write; commits, flushes and compaction; scans; dials | 36; 27; 14; 6 | 15; 20; 8; 19 | 28; 0; 21; 19 |
| Visits that wait for an acknowledgement or a write; a dial or a query | 276; 126 | 186; 130 | 154; 193 |

The burst and the repair run at the dial rate. The load takes 3.3 times its limit. Its 257 s of CPU time alone need 86 s on 3 cores, so the next gain must
come from cheaper work: it costs 392 ns a record, where the limit assumes 117 ns a record and 1.3 µs a key, or 179 ns.

## Flights

A flight was an even share of 128 MiB: 2,950 records for each of 500 peers, and so 31,000 records/s at an RTT of 100 ms, while a peer that takes 744 a second had as much.
Now 64 MiB are divided evenly, and 192 MiB by demand, which is 2.5 times the acknowledged rate times the RTT of the visit's query.

The first two comparisons showed no gain. In the scaled load the rate of provides was the limit: 159 s with either flight. In a first announcement
from a saved store the simulated peers were, with their 3 cores 88% busy: 64 s with either. **A peer costs about as much CPU a record as the node,** so a run needs as many cores for the peers.

A first announcement of 16 million saved keys to 3,000 peers, on an idle 32-core machine, three runs of each build in turn. The node may dial 1,000 times a second. The times include discovery.
The new build has the flights, the rule for pauses below, and the tighter loops that collect and encode keys. Each row isolates one of them as far as its setting allows.
Every key was listed at the end; none became due.

| Node | Mostly shows | 90% findable, s: before; after | CPU a record, ns: before; after |
|---|---|---|---|
| 6 cores, half idle | Flights | 44, 44, 44; 37, 37, 36 | 339, 317, 314; 279, 285, 301 |
| 2 cores | The loops | 52, 49, 50; 47, 46, 48 | 256, 234, 244; 226, 227, 236 |
| 2 cores, two small calls a second | Pauses | 64, 59, 61; 53, 52, 55 | 313, 274, 300; 237, 241, 251 |

RSS rose by at most 25 MiB. With 6 cores the connections are now the limit: about 260 visits still wait for an acknowledgement, and the cores are half idle.

## Small calls

After any small call, transfers took turns for a second, and paused whenever a network poll took over 2 ms. On a saturated or stolen CPU every poll does, so one call a second
held all background work at its floor. A pause protects the next call, so it is now paid for by calls: each allows pauses for 25 ms, and 40 a second allow them always, as before.
A late call still pauses everything. The trickle's cost fell from 11 s to 6 s in the table above, and its median call stayed at 3 ms. The turns themselves remain, and so do the dials of the new keys.

## Reading a region once

**Lockstep was not built.** A region of the full-size node has 300,000 keys, or 15 MB, and 500 connections serve at least 24 regions, so keeping them would take 360 MB. Without that a region's peers
must advance together. They take 29,000 or 53,000 records/s, so the faster ones would hold their connections almost twice as long, and connections are the limit.

The guess that sharing could gain only 25 ns of 230 was wrong. It came from small runs, whose regions fit the cache. At full size, the bytes that the scans allocated show 10 reads of each key for its 21 peers in the
first ten minutes and 14 later, at about 270 ns a read. After the load, scans were 35% of the CPU.

No peer has to wait if it may read in another order. A model of the cache compared the orders: 3,000 peers with their real assignments, 400 transfers, 200 batches a peer, and an LRU cache of 1,000 batches.

| Order | Reads a key: two rates; continuous rates |
|---|---|
| Keyspace order | 9.0; 12.0 |
| The same with twice the cache | 2.8; 6.0 |
| The same, evicting the batches that most peers have read | 8.8; 11.7 |
| Start where another transfer is, and wrap around | 7.3; 11.6 |
| Choose again at each gap of the assignment | 6.5; 10.9 |
| At each miss take the next cached batch, at most 32 times | 3.2; 6.9 |
| **At each miss take the first cached batch** | 2.0; 2.7 |

The last was built, as `engine.readOrder`. It applies to stock peers in visits of at least 16,384 records, while the chunk is on course for its deadline. A chunk that ends early leaves up to a few dozen ranges
in the ledger. The batch protocol needs keyspace order, and so does the planner for a renewal that also carries new keys.

## The cipher and the encoder

`BenchmarkSend`, in CPU ns a record, on an Intel Xeon with other load:

| | ns |
|---|---|
| Noise | 157, 160; in a later series 150, 148 |
| TLS, with a system call for each 16 KiB | 132, 135 |
| TLS, with one for each write | 104, 99 |
| And frames that are copied 64 at a time, before their keys are filled in | 87, 86, 82 |

A TLS visit costs 2.6 ms against 1.7, and 3.7 kB more, so only visits of 32,768 records propose it. A peer that refuses it costs a round trip, once or twice.
**On AMD EPYC it gains nothing:** see the next table. The full-size run, on the Xeon, spent 78 ns a record in ChaCha20-Poly1305.

## What each change gains

A load at the density of the full size, 15,000 keys a peer, on an idle 32-core AMD EPYC machine. The variants of a table ran side by side, three times, and every run passed.
The keystore's tables were still Pebble's. All rows but the first have the new encoder and the memory limit.

| 37.5 million keys, 2,500 peers, 4 cores | 99% findable, s | CPU a record, ns | Scans, % of the CPU | RSS, MiB |
|---|---|---|---|---|
| Before | 110, 110, 102 | 477, 481, 451 | 25, 26, 26 | 769, 814, 798 |
| TLS | 109, 104, 95 | 466, 466, 430 | 27, 26, 26 | 746, 749, 745 |
| The read order | 95, 94, 92 | 392, 387, 374 | 15, 15, 14 | 697, 709, 720 |
| Both | 95, 94, 94 | 391, 384, 377 | 14, 15, 16 | 707, 699, 691 |

| 60 million keys, 4,000 peers, 6 cores | 99% findable, s | Million records/s | RSS, MiB |
|---|---|---|---|
| Both, with 192 MiB of flights by demand | 131, 126, 126 | 9.5, 10.1, 10.1 | 746, 760, 737 |
| With 448 MiB | 110, 110, 110 | 11.9, 11.9, 11.9 | 798, 785, 763 |

400 transfers at 41,000 records/s and 113 ms demand 420 MB, so each had got under half of its demand, and barely its bandwidth-delay product. The budget had been sized as if the process held
the flights. Its heap profiles show 5 to 12 MB of the muxer's buffers: the rest is at the peers and in the kernel. Only a link of several Gbit/s that stalls could fill them.

## The limit of the connections

93% of the peers take 41,000 records/s, as a harmonic mean. Their 17.6 billion records need 860 s of all 500 connections, which is 20 million records/s.
The 2% that take 744 a second need another 1,020 s, so a load can be findable on time only without them. After the ingest, about 55 connections were in dials and 75 ran at under 8,000 records/s.
That leaves about 15 million records/s, or 1,170 s, and the run made 11.6 million with 4.2 of its 6 cores.

## Memory

At 865 million keys, the heap had 620 MB of live objects, the default `GOGC` doubled that, and 220 MB were outside the heap: the executable, the filters and Pebble's memory.

| Live, MB | |
|---|---|
| Write buffers and cached batches | 238 against a budget of 104 MiB. The cursors of the windows retained evicted batches, about 50 MB of them at 480 million keys. They are copies now |
| The planner and the peer table | 115 |
| Indexes of Pebble's tables, and of the fingerprints | 60 |
| Calls in progress | 40 |
| The transport's caches, libp2p's peerstore and the buffers | 55 |

The program now sets a soft limit of 784 MiB, which rises to 5/4 of a larger live heap (4/3 in the run below). A lower `GOGC` would also have cost CPU on small nodes, and a fixed limit would make a larger node collect continuously.

## The cost of a visit

A first visit cost 3.0 ms: dials and handshakes 42%, the planner 20%, queries 10%, Go's scheduler 8%, garbage 5%, and the choice of its key 2 to 3%. The last needed no cache.
X25519 was the largest single item, at 10%. With CIRCL's, `BenchmarkVisit/noise` took 1.81, 1.74 and 1.81 ms of CPU against 1.88, 1.89 and 1.97, in turn on loaded cores.
That is twice the [earlier estimate](steady-state-cpu.md#not-built), and the code is shorter. The rest is signatures, system calls and stack growth, none over 8%.

## Rehearsals

`reference-fleet` passed with 14 node roles, 300 peers and 100,000 keys a node at 240x, on one machine and without outside faults.
`full-size-steady` passed for 64 s from the saved end of the last row, with 100,000 removes and a kill. Its records were under an hour old, so no slot renewed them:
a resumed run has a real sweep only once they are older.

## Estimates from the scaled runs

- With 60,000 peers and 30 million keys, the peers start in 20 s and take 8 GB, and the node peaked at 696 MiB during discovery.
  That was before the scheduler by value: no record was sent in those 200 s, and one hold of the planner's mutex took 1.1 s.
- Extrapolated from 392 ns a record, 900 million keys need 1,240 s on 6 fully used cores, against a target of 1,400 s. Scans and compactions will cost more at that size.
- ChaCha20-Poly1305 is 27% of a node that only sends, and system calls 14%.
- The report does not tell when half and 90% of the *peers* were done.

## At full size, with the scheduler by value

Two runs of `full-size`, with 6 cores for the node and 6 for the peers, while tests used the machine's other cores. Both were interrupted during the load, so neither has a verdict on P1.

**The first sent nothing for five minutes,** and dialled 30 peers a second of 200. At a 30th of the size this had not shown. The discovery now moves through the keyspace in order, so a peer at its edge holds
slices of the whole unexplored part, and `WaitForCandidates` tested thousands of pending candidates for it at each event: 62% of the time of the planner's one thread. Outside a peer's neighbourhood, the first bit in which a candidate differs
from it decides the answer, so one candidate of each subtree suffices. That change alone raised the dials to 170 a second.

The second run has that change. It lasted 932 s.

| | 0517994 | Now | Limit |
|---|---|---|---|
| First bulk transfer | 380 s | about 68 s | seconds |
| Keys loaded a second | 557,000, falling to 175,000 | 990,000 in the first minute, 420,000 in the twelfth; 442 million in all | 4.5 million |
| Keys findable | 450 million after 1,827 s | 192 million after 900 s | 900 million in 570 s |
| Records a second | | 4.6 million | 33 million |
| RSS | 1,630 MiB | 1,460 MiB, with half of the keys | |
| Longest hold of the planner's mutex, in wall time | | 2.3 s | |
| P2 | No key was due | No violation in 21,834 checks | |

The node used 4.9 of its 6 cores, and the peers 4.1 near the end.

| CPU | Commits and flushes | Compaction | Encode, encrypt and write | GC | Scans | Planner | Dials | API |
|---|---|---|---|---|---|---|---|---|
| % | 30 | 25 | 15 | 8 | 7 | 6 | 3 | 3 |

On average 229 visits waited for an acknowledgement or a write, 147 for a dial or a query, 13 for the planner, 12 for the CPU and 10 for the keystore.

**Keys became findable no faster than before:** 213,000 a second against 246,000. The load is faster, and so takes CPU that the sends lack: the keystore has 55% of it, which is 5.7 µs a key against 3.0 at 100 million keys.
What stands in the way, in order:

1. The keystore's cost for each new key. Compaction alone is a quarter of the CPU, and the duplicate check against the fingerprint files was 15% already in the first run.
2. The first transfer. In virtual time with 60,000 peers it comes after 40 to 50 s, so the cause is the order of the visits and not the CPU. The guess that the stack of changed peers starves the early ones was wrong: with a queue it came in the same 10 s.
3. Memory, and the holds of the mutex. Neither is traced.

`keeping_up` stayed true, with over half of the keys not yet findable and the oldest of them 15 minutes old.

## The first complete run, and the load after the changes

One run each, on an Intel Xeon, with 6 cores for the node and 6 for the peers. Tests used the other cores and the disk. The first is 57bfdd9, the build of the section above.
The second has the keystore's own tables, the send path of this page, and the planner's earlier start, slow holders and release of small backlogs. It was stopped 10 minutes into the burst, so its keys were not listed.

| | Limit | Target | First | Second |
|---|---|---|---|---|
| First bulk transfer | seconds | 15 s | about 60 s | 10 to 20 s |
| All keys saved | 200 s | | about 1,520 s | about 690 s |
| Half, 90% and 99% findable | 457 s of CPU; 860 s of connections | 1,400 s | 1,306, 1,913, 2,081 s | 987, 1,489, 1,609 s |
| Cores in the load; CPU a record, with the ingest | | | 5.3; 654 ns | 3.8; 359 ns |
| A record's scan; its encoding, encryption and write | | 40; 117 ns | 118; 131 ns | 30 to 39; 93 ns |
| Burst: findable p99 | 333 s of dials | 600 s | 994 s | under a fifth findable after 550 s |
| Burst: call p99 | | 25 ms | 27.7 s, see below | 21 ms |
| 12.5% depart: all detected; half, 90% and all repaired | 292 s of dials | 400; 600 s | about 445; 318, 465, 589 s | |
| Restart, until the node has started | | 3 s | 2.0 s | |
| RSS in the load; in the burst | | 1,024 MiB | 1,633; 1,527 MiB | 1,024; 1,165 MiB |
| Longest hold of the planner's mutex, in wall time | | | 0.39 s | 0.26 s |
| P1 | | | 914,400,000 keys, no violation | not checked |
| P2, with keys due after 10 minutes | | | **4,699 of 5.7 million checks failed** | none in the load; **35 of 3.0 million checks failed,** for two keys in the burst |

| First run | Load | Burst | Repair | Restart |
|---|---|---|---|---|
| Cores; dials/s | 5.3; 124 | 2.3; 172 | 1.6; 166 | 1.6; 137 |
| CPU, %: scans; encode, encrypt and write | 18; 20 | 34; 16 | 28; 28 | 30; 27 |
| Commits and flushes; compaction; GC | 23; 20; 8 | 6; 2; 15 | 0; 0; 13 | 0; 1; 10 |
| Planner; dials | 3; 2 | 8; 7 | 8; 9 | 9; 8 |
| Visits that wait for an acknowledgement or a write; a dial or a query | 326; 126 | 163; 144 | 173; 240 | 277; 196 |

The second run's ingest used 5.0 cores: calls 28% (half of that the duplicate check), sending 16%, GC and its barriers 14%, commits 9%, scans 7% and flushes 7%. Afterwards it used 2.3.

- **The last keys** are those with five or more slow peers among their 20. They had 15 holders, lost one to churn, and in the first run were repaired only once established, after 30 to 60 minutes. P2 itself allows 2 h.
- **The call p99 of 27.7 s** is one minute in which the simulator's own snapshots were also up to 11 s late, while the node used 0.5 to 1.2 cores and 64 calls waited for a commit. Other load on the machine is the likely cause.
  In the two minutes before, 0.3% of the calls took over 25 ms.
- **The departure** was surveyed only after about 140 s. From then on the dial rate was the limit.

What stands in the way, in order:

1. **Connections, in the load.** With 3.7 cores idle, the second run sent 10 million records/s while about 125 connections waited for the dial timeouts of retries, and 13 to 14 million afterwards. About 70 served peers that take under 2,000 records/s.
2. **Dials, in the burst.** Both runs dialled at the cap throughout. In the second, the first 6 minutes' dials carried 2,500 records each, and hardly a key became findable. The cause is not traced.
   In the first, most visits had the size of a repair, and the new keys probably stayed held.
3. **Memory, in the burst.** Scans for few new keys allocated about 300 bytes a record, and their batches held 187 MB against a cache of 48 MiB. What retains them is not traced. Under the memory limit, GC then took 33% of 2.3 cores, against 15% without it.
4. **Small calls on a saturated core.** With 9 million keys, 600 peers and one core, in one run each, half of the keys were findable after 26 s, after 33 s beside two calls a second, and after 42 s beside 100. The core was 84, 90 and 82% busy.

## The burst, the departure and the steady state

One load was saved, and three runs resumed from it. `--resume` now links the tables, so they shared 35 GB. All ran on an Intel Xeon whose other cores had a load average of about 100, and A to D passed P1 to P6.

| Run | Build | Covers | Beside it |
|---|---|---|---|
| A | a240f46 | The load, which was saved | Builds and tests at a low priority |
| B | "Treat the link as full only while it runs near its limit" | `full-size` from the burst on: 914.4 million keys listed, 3.0 million checks of P2 | Run C on half of the peers' cores; small runs and tests on the node's |
| C | The same | `full-size-steady` for 35 of its 60 minutes, on 3 cores: 1.2 million removes, 4.1 million checks of P2 | Runs B and D |
| D | "Count the floor's holders in one descent of their sets" | The first 5 minutes of the burst | Run C |
| E | "Give three real-time scenarios a third core in CI" | A new load, cut off at 27 minutes. P2 and P4 to P6 held. Its listing was interrupted after 726 million keys, so **it has no verdict on P1** | The key listing of C, for 4 minutes |

**None of these runs covers the load and the burst together.** A resumed node starts with empty caches, and had 6 more minutes for its slow peers.

| | Limit | Target | Before | Now |
|---|---|---|---|---|
| All keys saved | 200 s | | A: 850 s | E: 1,160 s |
| Half, 90% and 99% findable | 458 s of the node's CPU; 860 s of connections; 922 s of the simulated peers' CPU | 1,400 s | A: 1,017, 1,527, 1,670 s | E: 994, 1,505 s; **97.9% at 1,620 s** |
| Million records/s after the ingest | 20 | | A: 13.3 | E: 15.5 |
| Burst: findable p50, p99 | 333 s of dials | 600 s | under a fifth after 550 s | B: 246, 439 s |
| Burst: call p50, p99 | | 25 ms | 21 ms (p99) | D: 2, 10 ms. B: 3, **186 ms** |
| 12.5% depart: 99% detected | 330 s at the paced rate | 400 s | 445 s | B: between 391 and 409 s |
| Half, 90% and all repaired | 292 s of dials | 600 s | 318, 465, 589 s | B: 180, 345, 429 s |
| A record's scan in the load; in the repair | | 40; 100 ns | 30 to 39 ns in the load | E: **59**; B: **110 ns** |
| Highest RSS, by the kernel | | 1,024 MiB | 1,165 MiB | E: 953; B: 949 MiB |
| Restart, until the node has started | | 3 s | 2.0 s | B: 2.4 s |
| `capacity_keys` over the simulator's value, in the load | | 15% | A: 1.08 to 1.93 | E: **0.84** to 0.93 |
| Longest hold of the planner's mutex, in wall time | | 10 ms | A: 0.61 s | D: **15 ms**; B: 0.48 s; E: 1.9 s |

A resumed run sends far below the node's limit, so the simulator's capacity, which takes that rate, means nothing there.

| | Load, E | Burst, B | Repair, B | Steady state, C |
|---|---|---|---|---|
| Cores; dials/s | 4.5; 125 | 1.6; 173 | 1.9; 168 | 0.8; 144 |
| CPU, %: encode, encrypt and write; scans; GC | 25; 14; 16 | 15; 9; 15 | 25; 20; 30 | 15; 10; 15 |
| Filters; commits and flushes; compaction | 13; 12; 6 | 8; 8; 0 | 0; 0; 0 | 0; 1; 0 |
| Planner; dials; queries | 2; 4; 4 | 12; 11; 8 | 7; 8; 6 | 22; 16; 10 |
| Visits that wait for an acknowledgement or a write; a dial or a query | 345; 117 | 315; 161 | 284; 208 | 243; 129 |

Until 90% in E, the node's cores were 78% computing, 13% idle, 3% on disk and 6% stolen, and the peers' 72% computing. The last keys were those of the regions that the release reached last.

What stands in the way:

1. **The load is no faster, although the planner's model predicted 1,464 s.** During the ingest it now needs 5.1 to 5.5 of the 6 cores, and sends 9 to 12 million records/s. The ingest took 310 s longer, probably because the transfers, which now get more connections, take CPU time from the calls.
   The machine also stalled twice: calls slowed for a minute while C's listing read the disk, and one snapshot was 23 s late. A repeat on an idle machine must separate these causes.
2. **Connections, afterwards.** About 110 of 504 serve slow peers, and a key has 19 records when it counts as findable, 17 billion in all. At 15.5 million a second those alone need 1,100 s.
3. **GC in scans.** Batches are new memory, 53 bytes a record in a repair, where neighbours share none. The profile charges a quarter of a scan's time to GC assists.
   In one of three samples during the ingest, 66 transfers waited for the mutex of the keystore's prefix totals, which a commit holds.
4. **Calls after a restart.** In B, 40 to 60% of the calls of the first 40 s took over 25 ms, while the filters were still being built and two other runs started on the same cores. Afterwards under 1% did.
5. **The mutex** was held longest when the machine was most loaded. Whether a holder was descheduled or assisted the GC is not traced.

### What each change gained

| Change | Measured by itself | Before | After |
|---|---|---|---|
| A scan has a lower sequence bound for each range | `BenchmarkBurstScan`, ns a record, two runs | 142, 114 | 69, 71 |
| | Bytes of batches a record in the burst at full size, with the planner's changes | 280 | 34 |
| The state table is merged block by block | Live heap during a rewrite of the ledger | 59 MB | one block, by construction |
| A visit reuses its read buffer and its key list | `BenchmarkVisit/noise`, kB; ms of CPU, three runs | 60, 59, 59; 1.80, 1.76, 1.72 | 51, 51, 52; 1.72, 1.72, 1.75 |
| The audit of the last record travels with the first query | Small transfers on 32 connections to 1,000 peers, two seeds: visits/s; ms of CPU a visit; findable p99, s | 48, 49; 3.4, 3.3; 20.5, 20.0 | 60, 61; 3.1, 3.1; 16.5, 16.0 |

**The burst's memory had two causes.** A transfer scanned its whole assignment above the lowest sequence of any of its ranges, so one repaired range made it read 300,000 keys for 5,000. The few keys that it took from each batch then retained all of those batches.
Exact bounds would be unsafe, because two selections can alternate at every position. A transfer therefore has at most 128 spans; 512 gained nothing more. The other cause was every rewrite of the ledger, which loaded all of it and raised the soft memory limit with it.

**The starved burst was the planner's.** Excess priority keys took the dials, and slow peers lowered the measured rate and with it the release window. The guess that the visits lacked a keyspace order was not needed to explain it.

### Tried and removed: a trial of each peer's first chunk

Late in load A, 120 to 130 of the 504 connections served peers under 8,000 records/s, and carried 4% of the records. The planner learns that a peer is slow only from a whole chunk of 30 s.
"End the first chunk of a slow peer after a trial" ended that chunk after 3 s if the peer had under a quarter of the mean stream's records.

| 15 million keys, 1,000 peers, 64 connections; two seeds, the first with an earlier form | 99% findable, s | Share of the checks at 17 or fewer holders |
|---|---|---|
| Without | 205, 205 | 0, 0.04% |
| With the trial | 196, 197 | 0.57%, 0.50% |

Most of those connections serve distant peers that take 10,000 records/s after a slow start of 10 s. The trial underestimated them about tenfold, and the gain came from deferring them. It was not worth the holders.

### Not built

| Idea | Gain at most | Why not |
|---|---|---|
| CIRCL's Ed25519 | None: 64 µs a signature against 57 | |
| Not waiting for a new peer's acceptance of TLS or Noise | A round trip of each first dial; 2% of the load, calculated | A peer without that channel would cost a failed dial |
| A dial window of under 1.1 s | 9% of a burst or a survey | The margin is what keeps P4 true at the peers |
| Reusing the memory of batches | Most of the GC in a repair, where batches are 88% of the garbage | Readers retain their keys, so batches would need reference counts. A repair uses 2 of 6 cores |

A probe costs 1.6 ms of CPU on this machine: X25519 12%, the signature 7%, system calls 17%, the planner 12%, Go's scheduler 8%, stack growth 4%. Nothing else has 4%.
A large transfer runs at its peer's rate after four round trips, by a trace of its acknowledgements, so the sender leaves about 6% of a connection's time unused.

## The unbroken run

One run of `full-size` as committed, with `--save`, at "Append a table row's columns without write barriers". The node and the peers had 6 cores each of an Intel Xeon, and tests used the other 20. The host stole no measurable share.
**It passed P1 to P6,** with 914.4 million keys listed and 3.0 million checks of P2. The floor had no check. The scenario took 47 minutes, and the listing 4.

Two things disturbed it. An execution trace of the node ran for 10 s of the ingest. The text dump of that trace then filled 92 GB of memory by mistake, which evicted the page cache from about 15 to 21 minutes into the run.
The load's rate was 12.9 to 14.2 million records/s in those minutes, and 13.0 to 13.6 in the two before. The burst suffered: see below.

| Seconds | Limit | How it is counted | Half | 90% | 99% | All | Target |
|---|---|---|---|---|---|---|---|
| Keys saved | 195 | 1.3 µs a key on 6 cores | | | | 729 | |
| Load: keys findable | 920 | The simulated peers' CPU. The node's CPU allows 458, and [the connections](#the-limit-of-the-connections) 860 | 912 | 1,393 | **1,501** | | 1,400 for 99% |
| Load: peers complete | 920 | | 1,441 | | | | |
| Burst: keys findable, from its start | 360 | Its length. One dial to each routing entry takes 333 | 324 | 550 | | | |
| Burst: from a call to findable | 333 | The same dials | 215 | | 385 | 402 | 600 for 99% |
| Burst: calls | | | 0.002 | | **0.377** | 0.95 | 0.025 for 99% |
| Departure: peers detected | 330 | One dial to each entry, at the paced rate | about 220 | about 360 | **399 to 409** | | 400 for 99% |
| Departure: keys repaired | 292 | The same at 200 dials/s | 210 | 410 | 494 | 529 | 600 for all |
| Restart, until the node has started | | | | | | 2.7 | 3 |

An empty cell of the load or the burst was not reached before the next phase began. The peers had 155,000 records after 10 s, and 6.7 million after 20 s.
The load takes 1.6 times the limit of this machine, and 3.3 times that of the node's CPU alone.

| | Load | Burst | Repair | Restart |
|---|---|---|---|---|
| The node's cores until 90%, in %: computing; idle; on disk | 72; 24; 3 | 53; 45; 3 | 38; 62; 0 | 35; 65; 0 |
| The peers' cores, % computing | 70 | 37 | 37 | 35 |
| Million records/s; dials/s | 11.3; 125 | 3.6; 178 | 4.1; 167 | 3.7; 138 |
| CPU a record, ns | 364 | 766 | 589 | 527 |
| CPU, %: encode, encrypt and write; scans; GC | 27; 14; 13 | 20; 18; 26 | 25; 19; 33 | 30; 22; 15 |
| Filters; commits and flushes; compaction | 13; 12; 5 | 4; 4; 0 | 0; 0; 0 | 0; 0; 0 |
| Planner; dials; queries | 2; 4; 4 | 7; 6; 5 | 4; 7; 5 | 5; 10; 8 |
| Visits that wait for an acknowledgement or a write; a dial or a query; the keystore | 363; 112; 4 | 361; 116; 1 | 314; 182; 1 | 362; 112; 0 |

The load's tail, from 90% to 99%, is 108 s. The rate was 15 million records/s in its first half and 9 million at its end, while the dials rose to their limit. So the last keys were mostly last by their turn in the release.
The repair's last 73 sampled keys needed 110 s after the detection had ended. The node then named the dial rate and the connections as its limit in turn; which peers those keys waited for is not traced.

**The ingest of 1,160 s in run E was no regression of the write path.** With only the change below to a single node's write path, it now took 729 s. The bound on a shared write buffer cannot apply to a single store, and the calls and commits of A, E and this run took 1,483, 1,587 and 1,391 s of CPU.
E ran beside a load average of about 100 and another run's listing. The quieter machine is also a likely part of the gain from A's 1,670 s to 1,501 s, so no change of the code is credited with it.

### What stands in the way

| Missed target | Cause | Measurement |
|---|---|---|
| 99% findable in 1,400 s | Dials at first, then the CPU, then the connections. No resource is the limit throughout | In the first 240 s the node dials 179 times a second and sends 5.2 million records/s. Until the last key is saved it then uses 5.3 of 6 cores, over half of that for the ingest and the GC, and sends 10 million. The other 10.8 billion records take 770 s at 14 million, with 3 cores idle. The target needs 16 million there |
| | Slow and distant peers hold a fifth of the connections | In four samples of the sockets, 90 to 127 of 504 ran at under 8,000 records/s, and carried about 0.5 million records/s together. Most ran at about 5,400, which fits the 5% of the peers with an RTT of 1 s and a slow start in each visit |
| Burst: call p99 of 25 ms | Probably the duplicate check, which reads fingerprint files that the page cache had lost | 23% of the first 8,957 calls took over 25 ms, which is 5 s of the burst and 1.4% of its calls. In its first seconds the machine read over 1 GB/s. In each later half minute 0 to 0.3% did. Run D, with a warm cache, had a p99 of 10 ms |
| 99% detected in 400 s | The dial rate, and the time until the survey starts | The node dialled 177 times a second from about 80 s on, and about 130 before. It found 20 to 22 departed peers a second |
| A scan of 40 ns in a load | The list of keys that a scan returns holds a pointer for each record | Write barriers for filling and clearing that list are 7.6 of the 48 ns. A list without pointers needs another contract of `ReadKeys`, whose callers retain keys |
| A scan of 100 ns in a repair | Neighbours share no batch, and each is new memory | `SortedRun.Clone` was 90% of the 52 GB allocated in 270 s. Under the memory limit that is 1.3 collections a second, and a third of the CPU. 62% of the cores are idle, so it delays nothing |
| The mutex for 10 ms | The holder loses its core | The planner is 2% of the load's CPU. In the 10 s trace, a holder was preempted 52 times and blocked 16 times, and was off the CPU for up to 32 ms. After the restart, with idle cores, the longest hold was 18 ms |
| `capacity_keys` within 15% | Not traced | It read 11.8 to 13.6 billion, or 0.83 to 0.96 of the simulator's value, which errs on the safe side |

`keeping_up` was wrongly true in one snapshot of the repair. While it was false, the node logged a warning at each change of its binding limit, 60 in all.

### What one change gained

`tables.Writer.addRow` appended to three slices in one tuple assignment, which stores their pointers again for every row. As three statements they store only the lengths.
Its write barriers took 60 s of CPU in load E, and 15 s in this one: 0.7% of the load.

### The steady state after it

`full-size-steady` resumed from that run at "Leave renewals out of the planned first announcement", which has the later changes of the planner and the write path. The departure had left 52,525 peers.
For lack of time it had 26 minutes before the kill and 3 after, of 50 and 10, with the same rates of uploads and removes.
**It passed P1 to P6:** 913.3 million keys listed, 1.07 million removes, and 3.5 million checks of P2, none with under 17 holders. The floor again had no check, so it remains unchecked at this size.

| | Steady state | After the kill |
|---|---|---|
| The node's cores, in %: computing; idle; stolen | 20; 77; 3 | 15; 85; 0 |
| Million records/s; dials/s | 0.52; 162 | 0.67; 107 |
| CPU, %: planner; dials; encode, encrypt and write; GC; queries; scans | 23; 17; 13; 13; 10; 8 | 8; 22; 23; 8; 9; 13 |
| Visits that wait for an acknowledgement or a write; a dial or a query | 116; 170 | 41; 245 |

The node dialled at its paced limit for most of the run. By calculation, 5.6 uploaded keys a second for 21 holders each account for 117 of those dials.

For 77 s the host took over 10 of the machine's 32 cores nearly throughout, and mostly over 20. That gave the calls their p99 of 5.1 s for uploads and 3.5 s for removes, and the mutex a hold of 0.74 s.
Outside that time the daemon's histogram shows three uploads of over 25 ms, and before it the longest hold was 15 ms.
A resumed report's times until findable for the saved streams differ from the first run's, such as 661 s against 385 s for the burst's p99. The cause is not traced; use the first run's.
