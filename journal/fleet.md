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
  that repairs to the saturated peers occupied the connections that probes and other repairs needed. No trace of a node confirms it.

Wrong guess: a 12 s benchmark would identify the slow machines. 20 slow machines of 146 were left out, and the machine that was most overloaded in
the first announcement had scored among the fastest. It had 17% steal time by then.

The report's fault table takes its fewest holders and recovery over all affected nodes, so the paused node's dip hides those of the network faults.
The published table was computed from the series without that node.
