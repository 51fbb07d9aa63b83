# Fleet runs

The current results are in [docs/scale.md](../../docs/scale.md#the-fleet). A fleet run costs about 500 core-hours, so it cannot be
repeated until it passes. Every run is listed here.

## The scheduler by value

Does `fleet` pass with the scheduler by value, and where does its time go? One machine cannot answer it: the steady state is 9 million records and 13,000 dials a second.

Its second attempt failed P2, P5 and P6. Does it pass with 21 holders behind a backlog and a shorter wait for the witness? [It does not](#the-third-attempt).

### The size of the cluster

The guess was that 64 peer cores would do, as for `reference-fleet`. Those peers are lightweight, and an unmodified server needs 15 times their CPU time for a record. Two nodes ran for 7.5 minutes against 20,000 servers on 28 cores.

| Measured | For 14 nodes |
|---|---|
| A record took 9.4 µs of a peer machine, dials, tunnels and steal time included | About 110 cores in the steady state, and a tenth of them is destroyed: 30 machines of 6 cores |
| A node used up to 3.4 cores, with its tunnel | 6 cores, for hosts that steal 40% |
| The load role and the oracle used under 0.2 cores after the first minute | 3 cores each |

That is 270 cores instead of 385. A profile-guided build of the servers gained 2%, within the noise, and was not used.

### The runs

All are on AMD EPYC virtual machines. Hours are simulated, so one is a real minute.

| Run | Build | Covers | Checks of P2 that failed | Cause |
|---|---|---|---|---|
| Two nodes | `a240f46` | 7.5 h | 7 of 284,000 | Probes got one dial for each transfer: 190 a second, of 680 needed, with over half of the CPU idle |
| First attempt | "Count the peers' cores in a phase's limit" | 6.3 h | 3 of 102,000 | Keys stayed at 19 holders under the probe period for 21 |
| Second attempt | "Allow for the latency of a visit in the records in flight" | All 82 h | 4 of 3.1 million | [Below](#the-failed-checks) |

[Few visits](few-visits.md) has both fixes. The second one came after the last run had started.

In the first attempt 1.9% of the checks had at most 17 holders, 0.13% had 16 and 0.013% had 15. That fits 19 holders less a Poisson number of unrepaired losses with a mean of 0.38, which gives 14 holders to 4e-5 of the checks.
From 20 holders it gives 3e-6, and from 21, 2e-7 (extrapolated).

The first attempt was stopped because its snapshots seemed to have exceeded their bound. They had not: the longest gap was 0.22 graces of 0.35. P2 had failed in its last snapshot. Its two slowest peer machines were replaced.

### Where the time went

In the second attempt, three nodes lost power at 14 h. At 32 h three peer machines with 9% of the peers were destroyed, one of them chosen because it was [starved](#a-starved-peer-machine), and three were cut off from 40 to 46 h. Times are real.

| The first announcement, s | Limit | First node | Half of the nodes | 13 of 14 | The last |
|---|---|---|---|---|---|
| Half of the keys findable | 74 | 200 | 237 | 269 | 285 |
| 90% | 132 | 372 | 457 | 503 | Paused at 360 |
| 99% | 146 | 426 | 521 | 583 | |

The limit is 15 records a key at 5.8 µs on the peers' 180 cores. A key got 19 records and its repairs, and a record took over 10 µs there with the dials and the tunnels.
The last nodes had slower machines or over 20% steal time.

| Share of the cores' time, % | Computing | Idle | On disk | Stolen |
|---|---|---|---|---|
| The 13 running nodes, until 90% | 50 to 69 | 23 to 42 | 0 | 3 to 24 |
| The peers, in the first 14 h | 78 | 14 | 0 | 8 |
| The peers, from 70 h on | 64 | 28 | 0 | 8 |

| | 0 to 14 h | 46 to 55 h | 70 to 82 h |
|---|---|---|---|
| A node's cores; records/s; dials/s | 2.4; 979,000; 812 | 2.5; 631,000; 850 | 2.0; 639,000; 826 |
| Visits that wait for an acknowledgement or a write | 259 | 187 | 34 |
| For a dial; a query; the planner | 134; 78; 14 | 152; 53; 29 | 207; 38; 5 |
| CPU for dials and handshakes; queries; records and scans, % | 27; 15; 18 | 23; 13; 15 | 32; 15; 15 |
| For the planner; GC, % | 14; 10 | 18; 20 | 12; 11 |

**The nodes mostly waited for the peers,** whose CPU is the limit of the load. GC and the planner grew with a node's uptime, as its RSS rose to 850 MiB, and fell at the restart. That is not traced.

| Event | Until every due key was findable | Fewest holders |
|---|---|---|
| Power loss; the kill of all nodes | No dip on the running nodes | 16; 15 |
| The destroyed machines; the cut; the heal | 93; 92; 24 s, of 120 allowed | 13; 12; 14 |
| The paused node's return | 540 s, of which it was unverified for 317 | 0 |

The burst's calls took 10 ms (p99 78), and its keys were findable after 116 s (p99 301). A small upload was findable after 0.3 s. From the second interval on, a key took 38.8 records and a peer 61 dials.

### The failed checks

P1, P3, P4 and the floor held, with 306 million keys listed.

| Check | Failures | Cause |
|---|---|---|
| P2 | 2, at 6.6 and 8.8 h | The load, at 19 holders |
| P2 | 2, at 35 and 43 h | One node with 44 to 50% steal time made 330 to 560 visits a second, of about 750 needed. The starved peer machine was active then |
| P5; P6 | 410; 16 | The paused node [waited for its witness](../bugs/ownership/owner-23-start-after-mass-departure.md) after the kill. The report lists only the first five of each, which are all of that node |
| `snapshot_gap_graces` | 0.362, of 0.35 | Two gaps at 12 and 13 h, while a peer machine was starved |

### A starved peer machine

The hosts stole up to 55% of a peer machine's CPU time, for minutes at a time. Three machines then entered a state that could outlast the steal time: one in the first attempt, and in the second one from 9 h until it was destroyed and one from 33 to 45 h.

| | Such a machine | The others |
|---|---|---|
| Records received, Mbit/s | 50 to 100 | 150 to 300 |
| Replies sent, Mbit/s | 50 to 70 | 10 to 18 |
| Connections | 3,100, from every node to nearly every peer | |
| CPU for queries, over that for records | 4 | |

Each transfer there delivers about 30 records a second. Its window follows that rate, so that an acknowledgement is due every 0.75 s, and 3,100 transfers ask for 4,000 of them a second whatever they deliver.
Those take the CPU time that the records need. A real peer has 14 such connections for its own cores, so this is an effect of packing 700 peers onto a machine. It has three consequences:

- Half of every node's connections, which is the share of slow peers, wait for that machine.
- The oracle's reads of that machine take tens of seconds, and churn waits for them.
- `capacity_keys` swung between 8 and 110 million on nodes that kept 21.5 million findable, and they refused 15% of the uploads' keys and 3% of the burst's. [The estimate has changed since](capacity-beside-slow-peers.md).

The guess was that the sender took the machine's latency for time per record. [It did](stock-sender.md#windows), but that is not the cause. Three builds ran side by side, each with 3 nodes and 300 servers on a third of a core.
Those received 1.17 MB/s before that fix, 1.26 with it, and 1.27 with small windows due every half of the timeout.

### The snapshot gap

The starved machine's timers were up to 19 s late in the saved report, and each request of the oracle waited for them. Only a read of 4 KiB or more needed one of the permits that bound the runnable streams, and the windows there were smaller.
"Bound the small windows that stock servers handle at once" makes every read that continues a transfer take one. These runs had 4 nodes and 300 servers on a quarter of a core, alternately on each machine:

| Machine | Longest delay of churn before, s | After |
|---|---|---|
| Shared, with uncontrolled steal time | 21.6 | 3.2 |
| Three others | 5.4; 1.1; 1.5 | 0.8; 0.7; 0.9 |

The records received differed by less than the spread between runs. The change does not prevent the starvation: in the third attempt one machine was in that state from 8 to 25 h, and then left it.

### The third attempt

It ran all 82 h at `ed7e7d1e` with that change, the same sizes and the same faults. The last three peer machines were destroyed, and the cut lasted 6.3 h. **It failed P2, and has no report.**
A node missed the floor, so the oracle began the plain sweep of 14 nodes in virtual time before it wrote the report. That exhausted its 12 GB of memory, and the machines were released.
P1, P3 to P6 and the simulator's bounds therefore have no verdict. The figures here are from the oracle's progress lines, the nodes' own stats and the machines' counters.

| The first announcement by the nodes' estimated coverage, s | Limit | First node | Half of the nodes | 13 of 14 | The last |
|---|---|---|---|---|---|
| Half of the keys | 74 | 199 | 229 | 329 | 389 |
| 90% | 132 | 389 | 459 | 739 | Paused at 360 |
| 99% | 146 | 429 | 519 | 839 | |

| Share of the cores' time, % | Computing | Idle | On disk | Stolen |
|---|---|---|---|---|
| The 13 running nodes, until 90% | 48 to 78 | 13 to 42 | 0 | 2 to 39 |
| The 27 peer machines that remained, in the first 8 h | 84 | 9 | 0 | 7 |
| The same, from 70 to 78 h | 66 | 22 | 0 | 12 |

The nodes again waited for the peers. Of the last three, two had over 30% steal time, and one refused calls because it had measured a low capacity.

| Question | Observed |
|---|---|
| P2 in the first announcement | No running node had an unfindable due key in the first 26 h |
| The paused node's witness | It was verified within 20 s of its return, and within 10 s of the kill. All of its keys were findable 8 h after its return |
| The snapshot gap | The first snapshot of each hour was at most 4.4 simulated minutes late, of 42 allowed between two. That is no measurement of the longest gap |
| P2 under faults | Failed, see below. From 63 h on every sampled key was findable |

**The node of the burst collapsed.** Its host took 34 to 59% of its CPU time until 33 h, and 45% on average from 24 to 55 h. It kept its keys findable at 370 to 730 dials/s until the burst began at 24 h.
It then accepted 4.6 million keys and made 80 to 165 dials/s until at least 52 h, of about 700 that its probes need at 60x. About 1,300 of its 1,900 sampled keys were unfindable from 33 h on. It reported that it was not keeping up, with a coverage of 0.06 to 0.31.
Its machine was 19 to 36% idle, also once the steal time had fallen to 13%, and in one sample 71 goroutines waited for the planner's mutex beside 110 visits. So that mutex is the likely limit; the lost report had the profile.
After the kill, with 23% steal time, it made 820 dials/s and recovered within 7 h. Another node, with 27% steal time, had dips that began over a grace after the cut and after the heal.

**What stands in the way:** dedicated cores, and a planner whose time per visit does not grow with the backlog. The oracle should also write its report before the plain sweep.

## The first fleet run failed P2

At `856398e`: 14 nodes on 8-core machines with 313 million keys, and 20,000 lightweight peers on 130 machines of 2 cores, for 82 h at
90x. P2 failed in 147 of 4.9 million checks, with as few as 12 holders. Of those, 126 were in the first 12 h, while the first
announcement saturated the nodes. This led to the [release window](release-window.md). P3, P4 and P5 held.

| Hour | Fault | Fewest holders | Last unfindable key, after the fault |
|---|---|---|---|
| 6 to 55 | One node paused past the TTL | 0 | 11.5 h |
| 14 | Power loss on three nodes | 12 | Not separable from the later faults |
| 32 | A tenth of the peer machines destroyed | 12 | 1 h |
| 40 | Ten peer machines cut off | 12 | 0.5 h |
| 46 | The partition heals | 13 | 2.9 h, which exceeds the grace |
| 56 | All nodes killed at once | 15 | None |

The rows after the first leave out the paused node. The busiest peer took 317,000 records/s on 13 connections in steady state, and
313,000 on 14 after the simultaneous restart; 99% of the peers had at most 4 connections. The simulator's lag was 0.005 graces, and its
busiest peer process averaged 37% of its CPU. The busiest node used 4.3 cores and 750 MiB.

The run also showed three gaps in the simulator:

| Gap | Change |
|---|---|
| One node's machine was lost at 59 h. Its key listing failed, and P1 went unchecked for all 14 | Each node is judged by itself. The first version let such a run pass; a review found that weaker than before, so it fails and names the node |
| The report counted violations, but named neither keys nor peers | `violations` |
| The busiest peer's load could not tell a newcomer from nodes that converge | `peer_load`, in windows of equal length |

## 1,000 machines

Reading the code for 1,000 roles found two risks, which were removed beforehand; neither was seen to fail. The first membership update is
about 2 MB for each role, and 2 GB in flight could delay the pings that detect a lost machine, so requests in flight are bounded. Each node role probes
every swarm role each second, which would leave tens of thousands of sockets in TIME_WAIT, so probes close with linger 0. A rehearsal
with 500 roles on ten machines started in 21 s. The run itself started in 12 s and passed.

Two of its three nodes levelled off at about 1,000 dials/s with all 504 connections in use and a third of their cores idle, while the
third made 1,300. They took about twice as long to announce their keys. 90x needs about 1,300 dials/s at this size, so the fleet stays at 60x.
The tunnels between machines took 1.5 cores of a node's machine, so the fleet's nodes got 8 cores instead of the planned 5 or 6.

## A rehearsal with one full-size node

At `4cb15b5`: one node with 21.5 million keys, and 20,000 stock peers on ten 2-core machines, which is a 14th of the fleet's peer CPU,
for 19 h at 60x. It had a burst of 40,000 keys/s, a destroyed machine, a partition and a power loss. No judged check of 476,000 failed, but
the run did: churn was up to 350 s late, which is 2.9 graces.

One machine was about 1.5 times slower than the others. It stayed at 100% CPU while they were at about 65%, and the node's dial rate
fell to 720/s.

- **Churn fell behind without bound.** Each 0.5 s step waited for the slowest swarm process, which halved the churn rate. `4a7f5fe`
  applies all overdue steps in one update. In a test with a shard that takes four steps to answer, the rate is unchanged and the lag bounded.
- **Equal shares saturate the slowest machine.** `13b3366` places newcomers, which get almost half of all records, on the less busy machines.
  Weights from a benchmark were not built: a machine's speed changes with its host's load.
- The dip after the destroyed machine, down to 10 holders, had not ended after one grace, and the next fault's suspension hid it. Churn
  was catching up at 2.5 times its rate just then. The last burst keys were still unannounced 8 h after the burst.
- The node logged 11 offline periods of under 0.2 s each after the two network faults.

## The batch fleet at 14 million keys overloaded its peers

At `afe7b2a`: 14 nodes of 1 million keys on seven 2-core machines, and 2,000 peers on twelve, at 60x. The estimate covered the steady state,
but the first announcement runs as fast as the peers accept it. They levelled off at about 1.1 million records/s, with timers 4.5 s late and
churn 91 s late (0.76 graces). The nodes' machines were saturated too. P2 failed for 9 of 1,162 due keys at 3.5 h, with 12 holders. In the four
that the log shows, the peers without the key included up to three that had joined in one merged update. The run was stopped after 6 minutes. It does not show whether the
nodes would have kept P2 with timely churn. The published run has 400,000 keys a node and 1,600 peers on more machines, with the same limits.

## The second fleet run failed P2 after the partition healed

At `afe7b2a`, with stock peers at 60x. The release window removed the first run's main failure: the first announcement had no dip, against 126
violations. The last unfindable key came 3.2 h after the heal instead of 2.9 h. That caused all 247 violations, in five snapshots from 48.3 h to 49.2 h. The two runs differ in
the kind of peer and the compression, so this is no comparison of the planners alone.

| Hours | Million records/s | Dials/s | Cores a node | Unfindable samples, without the paused node |
|---|---|---|---|---|
| 44 to 46 | 11.5 | 11,900 | 3.3 | 0 |
| 46 to 48 | 5.3 | 8,500 | 2.6 | 376 |
| 48 to 50 | 9.7 | 8,100 | 2.7 | 305 |
| 50 to 52 | 10.1 | 11,400 | 3.2 | 0 |

At 51 h, five of the ten healed machines were still at 100% CPU, with 400 to 650 more connections each than the others, which were at about 65%. The
13 running nodes have 6,550 connections in all. The violations list 1,540 missing records. Of those, 416 belonged on the healed machines, and 412
of these to peers that joined during the partition. 69 of the 247 keys would have been unfindable even if the healed machines had lacked nothing. Three of the nodes had 189
of the violations.

There are two causes, and the run cannot separate them.

- **The simulator made it worse.** The new placement rule took the partitioned machines for idle, and gave them the newcomers of busy ones. The
  rehearsal ran before that rule existed. Now only a role that receives records takes others' newcomers. A unit test covers that; no fleet run has.
- **Slow transfers delayed unrelated repair.** The nodes had idle CPU, and most peers had too, yet dials fell by a third. The likely mechanism is
  that repairs to the saturated peers occupied the connections that probes and other repairs needed. The run has no trace of a node; the reproduction below confirms it.

Wrong guess: a 12 s benchmark would identify the slow machines. 20 slow machines of 146 were left out, and the machine that was most overloaded in
the first announcement had scored among the fastest. It had 17% steal time by then.

## The failed heal in virtual time

`virtual/fleet-heal` cuts off 8.8% of the peers for 6 h, and slows them from the heal on. The slowdown is estimated from the fleet run: ten
machines of about 150,000 records/s, shared by 13 nodes with about 250 sessions each, give 50 simulated minutes for one assignment. It is
constant, whereas a saturated machine gets faster when the nodes open fewer sessions. All runs are at `14665f4`.

| Peers; connections | Added to a round trip; to a record | Partition starts | Runs that fail P2 | Fewest holders | Real time |
|---|---|---|---|---|---|
| 4,500; 128, and 18,000; 512 | 20 s; 5 s | 4 h | 0 of 2 | 16 | 54 s and 160 s |
| 4,500; 128 | 45 s; 15 s and 30 s | 2 h | 2 of 2 | 13 | 47 s |
| 4,500; 128 | 30 s; 30 s | 2 h | 3 of 4 | 11 | 55 s |
| 18,000; 512 | 30 s; 30 s | 2 h | 1 of 1 | 9 | 129 s |
| 4,500; 128 | 30 s; 30 s | 3 h | 3 of 5 | 12 | 45 s |
| **9,000; 256, as committed** | 30 s; 30 s | 3 h | 5 of 5, with 69 to 3,331 violations | 10 | 80 s |
| 9,000; 256 | 1 ms; none | 3 h | 0 of 1 | 17 | 81 s |

A partition at 2 h interrupts the first announcement, which the fleet's did not, so it was moved. As in the fleet, about three quarters of the
missing records belonged on peers that were never cut off or slowed. Nearly all of those had joined after the heal.

A trace of the planner with seed 1, 2 h after the heal:

| Class | Sessions | Of them with healed peers | Queued peers | Longest wait |
|---|---|---|---|---|
| Repair | 57 | 53 | 1,061 | 80 min |
| Sweep | 20 | 20 | 751 | |
| Probe | 57 | 19 | 5,705 | 43 min |
| Slow transfers | 59 | 59 | 70 | |
| Retry | 58 | 8 | 1,968 | |

- Repairs ran in order of arrival, and a normal one takes 20 s. One to a healed peer kept its session for 15 to 25 min before it counted as
  slow, because the threshold was four times an average that these transfers had raised to 6 min.
- Four classes had work, so each got a quarter of the sessions. Probes had used about 100 before the heal.
- Retries kept their quarter throughout, mostly for dials to departed peers that time out.

[Repair priority](repair-priority.md) has the changes to the planner. With them, at `2defac8`, seeds 1 to 16 were run once each. Twelve had 15 holders
at the lowest and three had 16. Seed 12 failed 9 checks in one snapshot, with 14, which is 9e-7 of all checks. The six peers that lacked those keys had
joined 10, 11, 11, 28 and 38 minutes and 6 h before.

## Brief offline periods

A node suspects its own link when 16 live peers fail with no answer between them. A trace on real sockets (16,000 peers at 90x, a fifth cut off,
later a departure and ten pauses of 0.2 s) caught three such periods. Each time, 16 timers for late answers fired within 14 ms. Two of them came
during the series of pauses. The next answer ended each after 1 to 31 ms, before the outage was confirmed, so no failure was undone. The cost is
up to six extra dials, a log line and a false `online` gauge. With 8,000 peers and 12% cut off there was none. Since `b268aac` a node reports an outage only
after its canaries fail.

## The simulator under saturation

**Churn was late because of Go's run queue.** Each busy stream yielded after 16 KiB, but stayed runnable, so every step of a membership update
waited behind all of them. Since `95da111`, two streams a core handle records and the others block. Measured with 150 stock peers on one
saturated core and six nodes, in three alternating runs of 50 s:

| | Churn lag, s | Timer lag, s | Thousand records/s | Queries served |
|---|---|---|---|---|
| Before | 8.3; 6.1; 7.8 | 0.93; 0.24; 0.56 | 101; 136; 156 | 6,800; 7,600; 7,600 |
| After | 0.40; 0.12; 0.10 | 0.02; 0.02; 0.02 | 98; 136; 150 | 10,000; 9,700; 9,000 |

Dials and queries no longer wait for other peers' records either, which is right for peers that stand for separate machines. It also makes a
saturated machine easier on the nodes than it was in the second fleet run. `virtual/fleet-heal` keeps the slow dials.

**Placement used the wrong signal.** It compared the CPU shares of the swarm processes. No process exceeded 74% in the fleet run, because the tunnels
and steal time took the rest, so a saturated machine with much steal time could count as spare. It now uses the machine's idle time.

**The wait for lost machines stays.** The oracle took no snapshot for 44 s while 13 machines were destroyed, and for 22 s when one failed. It cannot know the
membership until its 15 s timeout ends. A shorter timeout could declare a stalled machine lost while the nodes still use its peers, which would give
false violations. P2 is suspended for 120 s after such a fault, so the wait hides only the first part of the dip.

**The fault table mixed dips.** It took the fewest holders and the recovery over all affected nodes, so the paused node gave four other faults 0 holders
and 5 to 29 h of recovery. Each row now leaves out a node while another fault accounts for its coverage.

## Three nodes passed

At `b268aac`: `fleet-small`, run once, for about 110 core-hours. The 14-node run was not repeated.

No number of peer machines gives the 14-node run's load throughout, because the pause stops a third of the nodes instead of a 14th. 20 would match
at the heal, but have a third more load after the pause. 25 were used, with no selection by speed. The power loss hit the second node only, so that P2
applied to the first during the burst and the network faults.

| Hours | Running nodes for each peer machine, against the 14-node run | Mean CPU of the peer machines | Million records/s |
|---|---|---|---|
| 0 to 6 | 108% | 87% | 3.6 |
| 10 to 30 | 78% | 54% | 1.6, and up to 3.1 in the burst |
| 40 to 50 | 79% | 66% | 2.0 to 2.4 |
| 60 to 80 | 110% | 87% | 2.7 |

The heal saturated both healed machines while the others were at about 65%, as before. Records/s went from 2.03 to 1.98 million, and no key fell below 16
holders. The planner, the swarm process's scheduling, placement and the load all differ from the failed run, so this run cannot attribute the gain.
Only `virtual/fleet-heal` isolates the planner.

Outside the wait for the destroyed machines, churn was at most 0.3 s late, against 28 s. No node logged an offline period after a network fault. The paused node
logged one of 67 ms when it resumed. One node warned once that no peer answers, 5 s after its start, although it was online.

Two results are worse than in the 14-node run, or were not examined there. Neither was traced, and the busier peer machines and the new order of repairs could each explain them.

- The paused node needed 13.2 h to make every key findable, against 6.2 h.
- After the simultaneous restart, the node with 33 million keys never cleared its backlog. Its machine had 10% steal time, and the other nodes' had 2%.

## The first run with the chunk scheduler ended without a report

At `ea8673d`, with stock peers at 60x, 14 nodes on 8-core machines and 126 peer machines of 2 cores. The machines were shut down from outside before the later faults
were applied. The log was last read at 15.4 h of 82, after the pause and the power loss on three nodes. There is no verdict.

- The first announcement was slower than in the second run, which ended it by 12 h: 56% of the sampled keys were findable at 11 h, and 67% at 15.4 h.
  Up to then the log showed no violation on a running node, as far as it was read; the paused node's keys decayed as expected.
- One node made about 900 visits/s on 493 of 504 connections, of which probes need 700. New keys therefore ran at the floor's pace, 463,000 records/s. It reported
  `connections` and a coverage of 0.58. The policy did not count visits as scarce, because it estimates their time from successful ones.
- That node used 3.7 cores: 25% for Noise handshakes, 11% under the engine's mutex and 7% for choosing query keys.
- The peer machines that were sampled ran at 51 to 99% CPU.

At `ea8673d`, `virtual/fleet-heal` passed 29 of 32 seeds. The others had 1, 2 and 16 checks at 14 holders, each with three to six newcomers of the last 25 minutes. `fleet-local` passed.

# Runs of the planner at `191be65` and before

## Churn and faults

Each cell is one measured run on a virtual machine, with about 6 to 8 cores for real sockets, and P1 to P5 held in all of them. The [journal](claims.md#commits-of-the-published-runs) names their commits. Except for `sweep`, the
network has 5% hourly churn, 10% undialable routing entries and 5% slow peers. Real sockets use unmodified servers at 120x
(`sweep`: 60x), a median RTT of 10 ms, 3 s timeouts and 2,000 dials/s. Virtual time uses a median RTT of 100 ms and default
settings. Traffic is per interval, from the second on. A run takes 15 to 60 minutes on 8 cores.

```sh
keysweep-sim run churn
keysweep-sim run virtual/churn
```

| Scenario | Figure | 5,000 peers, real sockets | 60,000 peers, virtual time |
|---|---|---|---|
| `sweep`: no churn | Records a key; dials a peer | 21.0; 15 | 21.0; 15 |
| `churn`: three intervals | Records a key; dials and queries a peer | 48.8; 59; 53 | 48.5; 59; 53 |
| | Checks of due keys; fewest holders | 1.6 million; 17 | 3.2 million; 16 |
| `pause`: 49 h, peers that rate-limit | Time until every key is findable | 156 min | 48 min |
| `faulty-peers`: 25%, and a prefix cut off | Retries among dials; latest slot | 16%; 49 min | 11%; 56 min |
| `resize`: doubling, then halving | Longest recovery | 117 min after the last departure | 24 min |
| `overload`: three times the bandwidth | Fewest holders; RSS growth | 17; 1% | 16 |
| `crashes`: ten kills under provides and removes | Fewest holders | 17 | 17 |
| `latency-idle`; `latency-burst` at 40,000 keys/s | Provided to findable, p99 | | 2.3 s; 6.8 min |

Four smaller scenarios in virtual time reach a limit that the node was not told about: its link in `virtual/slow-link`, `virtual/small-network`
and `virtual/fleet-node`, and its peers in `virtual/slow-peers`. P2 held in one or two seeds each. It also held in one run of `virtual/restore`, where removed keys return behind a backlog.

**P2 first fails between 75% and 90% hourly churn.** These are 44 h of `virtual/churn` with `--set network.peers=5000` and
`--set network.churn=RATE`, and 2.1 million checks each:

| Hourly churn | 20% | 30% | 45% | 60% | 75% | 90% |
|---|---|---|---|---|---|---|
| Checks that failed | 0 | 0 | 0 | 0 | 0 | 4 |
| Fewest holders | 16 | 17 | 16 | 15 | 15 | 14 |
| Records a key | 126 | 176 | 254 | 330 | 407 | 479 |

## Capacity

In `keysweep-sim run capacity`, a node pinned to 2 cores takes 67 million keys and keeps them findable for two intervals on 1,000
lightweight peers, at 60x and 5% hourly churn. In one measured run no check of 949,000 failed, the fewest holders were 17, and the
node averaged 1.3 cores with a peak RSS of 760 MiB. In real time that record rate stands for **4 billion keys, extrapolated**.

## The fleet

**The last run with 14 nodes failed P2. It used an earlier announcer, and has not been repeated.** A later run with 3 nodes passed. It does
not replace the 14-node run: it has a quarter of the keys, and at most 3 nodes compete for a peer.

Both have 20,000 unmodified stock servers and last 82 h at 60x. The network has 5% hourly churn, 10% undialable entries, 5% slow peers and a
median RTT of 20 ms. Each node starts with 21.5 million keys, and has 3 s timeouts, 4,000 dials/s and an 8-core AMD EPYC virtual machine. Peer
machines have 2 cores. Tunnels between the machines use some of those cores. The roles start as below.

```sh
keysweep-sim oracle fleet --swarms peers-a:7000,... --nodes archive-a:7001,... --loads clients:7002 --json report.json
keysweep-sim plot report.json plots
```

### Three nodes

One run of `fleet-small` was measured, at commit `b268aac`, with 75 million keys at the end and 25 peer machines. **P1 to P5 held.** No due key
was unfindable in 3.2 million checks, and the fewest holders were 16. The busiest node averaged 3.8 cores, and the highest RSS was 729 MiB.

| Hour | Event | Fewest holders | Until every due key is findable |
|---|---|---|---|
| 0 to 9 | First announcement of 64 million keys | At least 16 | No dip |
| 6 to 55 | One node paused past the TTL | 0 | 13.2 h after it resumed, of 24 h allowed |
| 14 | Power loss on one node | 16 | No dip |
| 24 to 29 | 40,000 keys/s to one node | At least 16 | No dip |
| 32 | Three peer machines destroyed | 13 | 0.5 h, of 2 h allowed |
| 40 | Two peer machines cut off | 14 | 0.4 h, of 2 h allowed |
| 46 | The partition heals | 16 | No dip |
| 56 | All nodes killed at once | 16 | No dip |

The other rows leave out the paused node. Dips count here even while a fault suspends P2.

- Both healed machines were saturated, for 3 h and 6 h, as in the 14-node run. The nodes' record and dial rates fell by about 3%.
- The simulator kept its schedule: its lag was 0.002 graces of the 0.25 allowed. It skipped a snapshot only while it waited 16 s for the destroyed machines.
- **The peers' machines had little headroom while all three nodes ran.** They averaged 87% CPU, and a fifth of them were saturated at a time.
- **The node with 33 million keys reported that it was not keeping up** from hour 58 on, limited by its connections. Its backlog grew to
  about 145 million records by hour 69 and was 151 million at the end. Its keys stayed findable.

`keysweep-sim run virtual/fleet-heal` is a harsher heal for one node in virtual time, in which dials to the healed peers are slow too. It takes 80 s.
All 6 seeds that were run pass, including seed 12, which failed at commit `2defac8`.

### Fourteen nodes

One run of `fleet` was measured, at commit `afe7b2a`, before repairs were ordered by risk. It had 306 million keys at the end, and 126 peer machines,
chosen from 146 by a CPU benchmark. **P2 failed in 247 of 4.4 million checks** (6e-5, against a target of 1e-7), with as few as 12
holders. All of them came after a partition healed, when recovery took 3.5 h instead of the 2 h allowed. P1, P3, P4 and P5 held on all nodes.

The peers received 57 billion records and 61 million dials. From the second interval on, that is 47.5 records a key, and 65 dials and 59 queries a
peer. The busiest node averaged 3.5 cores, and the highest RSS was 787 MiB. The latest renewal came 8.7 h after the interval, well before the TTL.

| Hour | Event | Fewest holders | Until every due key is findable |
|---|---|---|---|
| 0 to 12 | First announcement of 301 million keys | 16 | No dip |
| 6 to 55 | One node paused past the TTL | 0 | 6.2 h after it resumed |
| 14 | Power loss on three nodes | 16 | No dip |
| 24 to 29 | 40,000 keys/s to one node | 16 | No dip |
| 32 | 13 peer machines destroyed | 13 | 0.8 h. The first snapshot was after 0.5 h |
| 40 | Ten peer machines cut off | 13 | 0.6 h |
| 46 | The partition heals | 12 | **3.5 h**, with up to 0.45% of the keys unfindable |
| 56 | All nodes killed at once | 16 | No dip |
| 63 | One peer machine failed, unplanned | 16 | No dip |

After the heal, all nodes filled six hours' newcomers on the ten machines at once. At least five of those machines were saturated, and their slow
transfers held about 40% of the nodes' connections. The fleet's record rate halved and its dial rate fell by a third. Repair was late
everywhere: 73% of the missing records belonged on other machines.

![Coverage over time](fleet/coverage.svg)
![Fewest holders over time](fleet/holders.svg)
![Backlog over time](fleet/backlog.svg)
![Connections over time](fleet/connections.svg)

#### Load on each peer

Each cell is the median, 99th percentile and maximum over the peers of a peer's own peak in 2 h. Rates are per real second. A newcomer
is a peer in its first 2 h. One node assigns a peer about 22,000 records, and 24,000 after hour 32.

| Hours | Peers | Records/s | Connections |
|---|---|---|---|
| 22 to 24: steady state, 13 nodes running | Established | 16,000; 31,000; 42,000 | 2; 4; 6 |
| | Newcomers | 53,000; 131,000; 190,000 | 4; 13; 13 |
| 56 to 58: simultaneous restart | Established | 18,000; 40,000; 61,000 | 2; 4; 10 |
| | Newcomers | 44,000; 143,000; 241,000 | 4; 14; 14 |
| 80 to 82: steady state | Established | 18,000; 42,000; 58,000 | 2; 4; 8 |
| | Newcomers | 61,000; 156,000; 215,000 | 4; 14; 14 |
| Calculated: 14 independent nodes, each always connected to 504 random peers | | | 3; 5; 7 |

The nodes do not converge on established peers, and the restart does not change that: 99% of them peak below two average
assignments a second. They do converge on newcomers, which P2 makes every node fill promptly. From hour 46 to 54, connections piled up
on the saturated machines, and the established peers' 99th percentile was 8 or 9.

![Peak records per second of a peer over time](fleet/peer-load.svg)

#### The simulator's limits

The simulator kept its schedule narrowly: its lag was 0.23 graces of the 0.25 allowed, and its longest snapshot gap 0.33 of 0.35. From
hour 16 on the lag was at most 0.06 graces, except while the oracle waited for lost machines. **The peers' machines were the bottleneck twice:**
at least one was saturated during the first announcement, and several after the heal. The busiest swarm process averaged 66% of its cores,
not counting the tunnels.

## A fleet with half batch peers

`keysweep-sim oracle fleet-batch` runs 14 nodes of 400,000 keys against 1,600 peers, half of them unmodified stock servers and half
batch peers, for 34 h at 60x. It has the fleet's churn and peer classes, uploads, 280,000 removes and a burst, and kills all nodes at
28 h. One run was measured, at commit `afe7b2a`, with nodes on two 8-core machines and peers on 19 of 2 cores. One peer machine failed
unplanned at 30 h.

- P1 to P5 held. No due key was unfindable in 800,569 checks, and the fewest holders were 17. From the restart on P2 was suspended,
  but no key fell below 16.
- The simulator's lag was 0.16 graces, of the 0.25 allowed. The peers limit this size, because the first announcement saturates their
  machines. With 1 million keys a node on 12 peer machines, the lag was 0.76 graces and P2 failed.

| Hours | | Records a key | Dials a peer | Cores a node | Peak RSS, MiB | Busiest peer: records/s; connections |
|---|---|---|---|---|---|---|
| 4 to 14 | Uploads and removes | 34 | 71 | 0.34 | 216 | 55,000; 14 |
| 14 to 19 | 800,000 new keys on one node | 51 | 114 | 0.45 | 363 | 69,000; 14 |
| 20 to 28 | Uploads and removes | 39 | 73 | 0.32 | 367 | 73,000; 14 |
| 28 to 30 | Simultaneous restart | 37 | 76 | 0.32 | 338 | 73,000; 14 |

Records are per key saved at the end, and like dials are scaled to one interval. A renewal by digest sends none.

## Peers on 1,000 machines

`keysweep-sim oracle fleet-wide` runs 3 nodes of 1 million keys against 20,000 unmodified stock servers for 4.5 h at 90x, which is 3
minutes. It has the fleet's churn and peer classes, uploads and removes. Each of 1,000 AMD EPYC virtual machines hosts 20 peers on one core. Four
of them have 8 cores, and also run a node, or the oracle and the load. One run was measured, with the announcer of commit `7b72cc2`.

- P1 to P5 held. No due key was unfindable in 61,968 checks, and the fewest holders were 15. So short a run covers only the first
  announcement: at its end, 66% of the sampled keys were due, and 12 of 14,755 were not yet findable.
- The oracle started all peers and nodes in 12 s. The simulator's lag was 0.005 graces, it skipped no snapshot, and its busiest swarm
  process averaged 7% of a core.

## Scaling curves

Dials and CPU grow with the peers and not with the keys, until records dominate the CPU. More nodes do not raise what each
node sends.

Each row is one measured run of `scenarios/scaling.yaml`: 5 h at 100x on real sockets, with lightweight peers, 5% hourly churn,
a median RTT of 20 ms, 3 s timeouts and 4,000 dials/s. Nodes ran on 8-core AMD EPYC virtual machines, up to seven on each, and
peers on one to five 3-core machines. Tunnels between the machines use some of those cores, and processor speed varies
between machines by up to a factor of 2.

```sh
keysweep-sim swarm --listen peers-a:7000                        # on each peer machine
keysweep-sim node --listen archive-a:7001 --data-dir /data/run  # for each node
keysweep-sim load --listen clients:7002
keysweep-sim oracle scaling --set network.peers=10000 --set nodes.count=1 --set traffic.0.keys=1000000 \
    --swarms peers-a:7000,peers-b:7000 --nodes archive-a:7001 --loads clients:7002 --json report.json
jq --argjson start 3 --argjson stop 5 -f scripts/steady-state.jq report.json
```

Records, dials, cores and the busiest peer cover hours 3 to 5, after the first announcement. Records and dials are per node and
scaled to one interval; so short a window moves the records by about 10%. Cores and records/s are in real time. The other
columns cover the whole run. Each run made 49,000 to 76,000 checks of due keys. The limit for the simulator's lag is 0.25 graces.

One node with 1 million keys:

| Peers | Records a key | Dials a peer | Cores a node | Peak RSS, MiB | Busiest peer: records/s; connections | Verdict; fewest holders | Lag, graces |
|---|---|---|---|---|---|---|---|
| 5,000 | 50 | 57 | 1.18 | 337 | 6,600; 1 | pass; 17 | 0.039 |
| 10,000 | 54 | 59 | 2.47 | 357 | 3,700; 1 | pass; 18 | 0.028 |
| 20,000 | 51 | 56 | 4.10 | 405 | 1,900; 1 | pass; 18 | 0.004 |

1,000 peers, and 1 million keys on each node:

| Nodes | Records a key | Dials a peer | Cores a node | Peak RSS, MiB | Busiest peer: records/s; connections | Verdict; fewest holders | Lag, graces |
|---|---|---|---|---|---|---|---|
| 1 | 58 | 54 | 0.38 | 304 | 31,000; 1 | pass; 17 | 0.003 |
| 4 | 52 | 57 | 0.28 | 314 | 118,000; 4 | pass; 18 | 0.024 |
| 14 | 53 | 54 | 0.38 | 319 | 296,000; 14 | pass; 17 | 0.031 |

The busiest peer's load grows almost with the node count. Slot offsets spread only the sweep: every node fills a newcomer as soon
as it finds it. Each node also keeps connections to half of so small a network.

One node and 1,000 peers:

| Keys | Records a key | Dials a peer | Cores a node | Peak RSS, MiB | Busiest peer: records/s; connections | Verdict; fewest holders | Lag, graces |
|---|---|---|---|---|---|---|---|
| 10,000 | 58 | 55 | 0.37 | 90 | 350; 1 | pass; 18 | 0.002 |
| 100,000 | 53 | 54 | 0.37 | 124 | 3,200; 1 | pass; 18 | 0.003 |
| 1 million | 58 | 54 | 0.38 | 304 | 31,000; 1 | pass; 17 | 0.003 |
| 10 million | 52 | 54 | 0.86 | 533 | 313,000; 1 | pass; 18 | 0.001 |


## Sizing the reference archive

**Every figure in this section is extrapolated.** The archive has 14 nodes of 900 million keys on 60,000 stock peers, with 5% hourly
churn, default settings and bursts of 40,000 keys/s. The basis is 50 records a key and 70 dials a peer per interval, 93 bytes a
record, and the measurements in [Performance](../../docs/performance.md), [Storage](../../docs/storage.md) and [Lookup peers](../../docs/lookup-peer.md).

Give each node **4 cores, 4 GiB of memory, 100 GB of SSD and a 2 Gbit/s link**.

| Each node | Extrapolated | From |
|---|---|---|
| Bandwidth, steady | 420 Mbit/s | 570,000 records/s, of which 330,000 are repair. The fleet sends 5.9 Gbit/s |
| Bandwidth, burst | 1.05 Gbit/s | 840,000 records/s more |
| CPU, steady | 0.6 cores | 360 ns a record, 330 ns more for a repair's unshared scan, and 53 visits/s of 5.4 ms |
| CPU, burst | 2.1 cores | 1.6 measured for ingest and the sweep, plus repair and probes |
| RSS | 0.95 GiB | 704 MiB measured with 5,000 peers, plus 4.6 KiB a peer from the curve above |
| Page cache | 2.4 GB | the keystore's filters |
| Disk | 38 GB | 42.6 bytes a key. A `Sync` needs up to half as much again |
| First announcement | 3.9 h at 1 Gbit/s | 21 records a key, without repair |

| Each lookup peer, from all 14 nodes | Extrapolated |
|---|---|
| Records assigned | 4.4 million on average |
| Mean load | 130 records/s, 100 kbit/s and 0.4% of a core, at 32 µs a record |
| Dials | one every 80 s, or every 21 s if all nodes reach their dial rate, as continuous ingest can make them |
| One node's slot | 315,000 records: 29 MB and 10 s of CPU. A batch peer renews them, if unchanged, in 0.13 s |
| On joining | its whole assignment, from all nodes at about the same time: 410 MB and 2 minutes of CPU |
