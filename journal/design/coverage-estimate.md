# The coverage estimate, retries and resends

## The problem

About half of the defects in generated scenarios were overstated coverage, or keys that lacked holders for hours because the peer table was wrong.
Most had scarce dials or under 20 peers. Each row below is one virtual-time run unless it says otherwise.

## The estimate

| Symptom | Cause | Change |
|---|---|---|
| Seed 1808: 1.000 against 0.959. Peers restart empty between two visits | Only departures counted as unseen churn | A second rate, from audits and the time since the previous one |
| The same after that: 0.75 against 0.61 during the first sweep | No peer had been visited twice, and no evidence read as no churn | Assume 5% hourly departures and 2.5% losses |
| Seeds 1978 and 2229: 1.000 against 0.79 after a partition | Failed peers that had returned displaced holders | Failed peers that replies still name count with the rate at which retries succeed |
| Seed 2310, 13 peers: 0.03 against 0 | The estimate was a mean, and keys with the same holders are lost together | The share that holds nine times in ten, by the better of Markov's and Cantelli's bounds |
| Seed 240: 0.50 against 0.20 after a restart with a backlog | All released keys were dated at the lowest watermark | The checkpoint has the key counts of a few dozen commits |
| A region of crowded peers read 1.0 | Suspects counted as holders | The worse of two samples, with and without them |

The first version entered the assumed churn as made-up observations, for departures only. They decay with each visit, however short the time that it covers, and 1808 still failed.
The assumption now decays with the observed time. `keeping_up` still uses the mean, because the lower bound would raise alarms at a risk of 0.05%.

The price is understatement: in 1808, with 4 dials a peer, the first version read 0.66 when every key was findable.

## Retries

With scarce dials, retries get 5% of them. In seed 866 they all went to peers that had just departed, and 200 partitioned peers stayed failed for a day after their return.

| Step | 2229 | 866 |
|---|---|---|
| Before | 31 violations of P6, 1.1% unfindable | P6 and the floor failed |
| Peers that no reply has named for a grace go last; a return earns four retries also when dials are scarce | None unfindable | 42 violations of P6, 121 of the floor, 8.4% unfindable |
| A peer that replies still name counts as just failed after each grace | | None; 1.2% unfindable, in overload |

The steps were measured together with the changes of the estimate, which do not affect what is sent.

The last step first covered only peers that had once answered. In seed 3601 a quarter of the keyspace failed its first visits during an outage, and waited 35 h behind
the first retries of departed peers. Peers with one failed first visit now share that order: from 5.2% unfindable to none. An outage in which the node visits only candidates became [KB13](../bugs/planning/kb13-outage-among-candidates.md).

In seed 2430 a retry waited 9 h, because four transfers held all four sessions and yielded to any work but a retry. They now yield to that too.

After a mass join with under 4 dials a peer, the estimate was too high for about a grace (seed 1298). That became [KB11](../bugs/api/kb10-stats-under-extreme-overload.md).

## Tiny networks

Below 16 peers a key needs every peer.

| Seeds | Cause | Change | Unfindable before; after |
|---|---|---|---|
| 2037, 37, 2966, 2178 | A peer that returned empty twice in a row had used up its four resends. Wrong guess for 37: the peer that discards half of its records | A resend after every failed visit; 24 an interval where few neighbours keep their records; every query is an audit | 26%, 75%, 17%, 10%; 4.6%, 17%, 9.1%, 3.3% |
| 2359 | With four peers, churn looked transient by chance, and a newcomer was left without keys | Churn by uptime needs 40 peers | 49%; 2.1% |

What remains there is the time to notice a newcomer, and overload in 37. Seed 1230, with 561 peers, passes too, for 30.8 records a key instead of 27.9.

## Defects of the simulator

- Overload excused P2, but not the unadjusted share, which is the same check on other peers (seeds 1185, 1517, 1870).
- On links of 13 to 140 bytes/s the node admitted a few calls, and the generated removes took exactly those keys, so none became due (1241, 1265, 1947).
  Such scenarios now begin with a small call that is never removed.

## The cost of a report

`go test ./internal/planner -run none -bench Report`, 60,000 peers, three alternating runs on a shared 8-core machine:

| | Report, ms | Mutex held at a time, ms |
|---|---|---|
| Before | 148 to 160 | 148 to 160 |
| One sample a region in large networks, and steps of 16 regions | 54 to 59 | 0.4 |

Reusing the reports of regions would cost less, but a rare reader would then get old figures.
