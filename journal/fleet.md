# Fleet runs

The current results are in [docs/scale.md](../docs/scale.md#the-fleet). A fleet run costs about 500 core-hours, so it cannot be
repeated until it passes. Every run is listed here.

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
