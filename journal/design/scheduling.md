# Scheduling: slots, and who gets the next session

## Slots

One cursor crosses the keyspace on the wall clock, so a restart cannot begin the cycle again. The load per slot is in
[region sizing](region-sizing.md). Measured in the second interval on a static network, each tenth carried 9.4 to 10.4% of the
records on 5,000 stock peers, 9.9 to 10.1% on 60,000 in virtual time, and as little as 7.9% on 1,500.

**Wrong at first:** a slot covered its whole region. At start-up the table is empty and the only region is the keyspace, so no
slot ran for 13 h and records aged 34 h. Any split of a wide region has the same effect. A slot now covers at most 1/16 of the
keyspace, the largest power of two that the cursor crosses within the grace. It costs 0.75 dials per peer and interval on 200
peers, and nothing once regions are narrower than that.

## Sharing sessions

The plan was one earliest-deadline-first queue. It was not built: after a pause every sweep deadline is in the past, so probes and
new keys would wait for the whole catch-up. Each class has its own queue instead. With spare throughput every version below
passed. They differ when throughput binds, which a bulk load at 60x or 90x brings about.

| Step | Run | Due keys not findable, 4 h 24 min into the load |
|---|---|---|
| Classes in rotation, each oldest first | 1 node, 21.5 million keys, 20,000 stock peers on 21 saturated cores, 60x | 795 of 2,696 |
| 1. First announcements leave the repair queue; they and new keys go in keyspace order (`d084fd1`) | The same on lightweight peers, 90x | 18 of 9,200 |
| 2. The class with the fewest running tasks goes next (`15fb047`) | 14 such nodes, 100 peer machines | 89 of 9,380 |
| 3. A peer keeps its turn, and any visit brings it up to its neighbours (`e2cfd2d`) | 14 nodes, 130 peer machines | 13 of 3,672 |
| 4. Fewer concurrent transfers of new keys when they are long (`5d58067`), and 5. other classes yield while repairs run slowly (`a1602ae`) | The same | 3 of 4,972; see [the fleet](fleet.md) |

The runs differ in more than the step, so the rows do not give each step's own gain.

1. In the first run half of all records made only 12% of the keys findable, because every key had half of its holders. A
   newcomer's repair waited behind 20,000 first announcements.
2. Rotation gives each class the same number of *starts*. Long transfers filled the sessions, and probes started only as fast as
   those ended. This was guessed to be the whole cause, and was not.
3. A peer that was busy when its turn came waited a whole round. Keys then sat on 15 or 16 holders for longer than the grace.
4. Only *queued* repairs counted as being behind. A running one had 1/384 of the bandwidth, and took 40 minutes. Its own gain, in
   `virtual/overload` cut to 3,000 peers and 10 h: due keys seen with 15, 16 and 17 holders fell from 43, 272 and 1,148 to 0, 2 and 26,
   with the same keys saved.
5. In `capacity` a peer holds 1.4 million records, and a newcomer's transfer shared two cores with a region's sweep and the
   bulk load. At `baseline`, 3 of 4,543 keys had 14 holders for 24 minutes.

Two more steps came after that fleet run. They were tried on a load at the edge of capacity: 8 million keys, 5,000 stock peers, 90x
and one 8-core machine, where upkeep alone needs 445,000 records/s and the three machines delivered about 340,000 to 530,000.

| Commit | Change | Failed checks on the three machines |
|---|---|---|
| `066ce46` | Find exactly the positions that most holders have, instead of sampling them | 345, 415, 0 |
| `9aef33f` | A repair leaves out the backlog of new keys | 589, 0, 0 |

The machine that still fails delivered less than upkeep needs, and the node did not refuse the keys: without `--max-bandwidth` it
had no estimate of its capacity. Steps 4 and 5 also cannot tell a saturated link from uniformly slow
peers, and then run only 32 transfers of new keys. Recovery in `pause` on real sockets took 0.5 graces before them and 1.3 after, in one run each.

With `--max-bandwidth`, admitting new keys at 100% of it left `ci/overload` with 15 holders in 4 of 9 runs. At 85% (`b5a8a40`) that was 3 of 12,
on other machines, so the gain is not established. None of these runs failed, but the scenario has no slack with stock peers.

Refusing keys as soon as the backlog exceeds half of the grace would also have avoided these dips. It was rejected, because it turns
every bulk load into a stream of 429s, and the record rate that it needs is unknown when a load starts.

With two sessions, a burst under `--max-bandwidth` still broke P2 in some runs ([finding 11](promise-check.md)). Reserving one of
the two for probes did not help: 4 of 9 runs failed, against 2 of 9 without it. The [release window](release-window.md) then replaced
all of these steps except the second.

## Left as it is

A steady trickle of single keys costs 21 dials each, up to the dial rate. Delaying them to coalesce would save dials only on
networks far smaller than 60,000 peers, and would cost minutes of latency. `--max-dial-rate` makes that trade for those who need it.

## The order of retries

A test that kills half of 30 peers once ended with 44 keys missing on six live peers. It did not recur in 45 runs, so the cause is
inferred: traces showed 14 dead peers queued for an empty retry budget, and a live peer that fails once waited behind them all.
A first retry now goes ahead of later ones, latest failure first (`441018f`). A planner test fails without that.
