# One value per record

## The problem

On a full link the seven ranks of [the chunk scheduler](chunk-scheduler.md) were 1.5 to 2.7 times slower than a model that sends the cheapest keys first. They could not compare a repair, a renewal and
a new key: deficits above 6 were all equal, overdue renewals took half of the link while two thirds of the keys were unfindable, and a first announcement gave each key 21 holders before the next got one.
Nothing was sent before the whole network had been dialled, and `DeficitIndex.Count` visited every peer with a deficit while the table was incomplete. [The scheduler](../../docs/scheduler.md) describes the result.

## Options

| Option | Outcome |
|---|---|
| Switches inside the ranks (a prototype) | Shortened the time to 90% findable, but not to 100%. Each case needed other switches |
| A margin of 0, 1 or 2 holders before a key counts as complete (a model) | 0 and 1 recover equally fast, and 2 is 10% slower. 1 was taken |
| New keys to 16 holders, and to 19 before they are due | Not built. By calculation a first announcement of 5 h must deliver most of the last three anyway |
| **New keys to 19 holders at once** | Kept. It needs no second pass over a region |
| The floor by laxity: its work goes first once the link has just enough time left | Not built. It needs a rate, and on a large backlog it takes the whole link for hours |
| **The floor by a pace: what is left, over the time to the earliest deadline** | Kept. It replaced the sweep lead and needs no rate |
| A sorted index of deficits | Deleted. Each peer keeps its own, and a count reads at most 384 neighbours from the peer table |

## Results

Hours until 90% and 99% of the keys are findable; one run each. The figures of the ranks and of the model are from earlier runs of the same scenarios.

| Scenario | Ranks, 90% | Model | Target | By value |
|---|---|---|---|---|
| `first-announcement` | 6.3 | 4.2; 4.6 | 5.3; 5.9 | 5.42; 6.08 |
| `downtime-12h` | 2.9 | 1.6; 2.0 | 1.9; 2.4 | 1.92; 2.25 |
| `downtime-12h-busy-link` | 8.2 | 3.0; 3.5 | 3.5; 4.2 | 3.00; 3.58 |
| `downtime-30h` | 5.3 | 3.5; 3.9 | 4.0; 4.5 | 4.42; 5.00 |
| `half-of-the-peers-depart` | 2.2 | 1.0; 1.2 | 1.2; 1.5 | 1.67; 1.92 |
| `ingest-burst`, findable p99 | 2.5 | | 0.5 | 0.59 |

It costs slack while the link is full: keys stay at 19 holders during a first announcement, where 0.5% of the checks had 17 or fewer, and at 16 during a recovery. After half of the peers
departed, 9 of 152,000 checks failed just after the grace. A peer is dialled about twice as often during a recovery as in the steady state. No peer took more than the link's 222 records a second.
Sending new keys to 17 holders first gained nothing at 90%, and 5 minutes at 99%, for 7% more dials and 0.9% of the checks at 17 or fewer.

## What failed, and why

One run each, in virtual time. "Small" is a case with 600 peers and 50,000 keys on a link in proportion.

| Symptom | Cause | Change and its effect |
|---|---|---|
| `downtime-12h`: 2.33 h to 90% | Transfers held all 40 connections, so departures stayed unknown. And the departures of the downtime read as churn that the dials could not follow, so each visit sent everything | Queries keep a quarter of the connections, and only lasting churn makes visits scarce. Together: 1.83 h (small) |
| `churn-above-the-link`: 2.1% unfindable, at 0.4 of 2 dials a second | The same mode, from lasting churn, although the link was the limit | Visits are not scarce on a saturated link. 0.55% over the whole run, against 1.6%. The first announcement then takes 17 h instead of 10 |
| `small-network`: 12 holders after a clock jump | All records read as expired, which hid the newcomers among 20 missing holders | Expired records count apart from missing ones: 14 holders |
| The same. Wrong guess: the values alone | The pace of new keys was credited only with records that a release had counted, so the resend was always behind | Every delivery counts, and expired records follow missing ones. Together: 16 holders |
| `priority-behind-bulk`: p99 154 s | The 20th and spare records that a peer still lacked counted as one record, and went with its priority keys | An estimate from the commits: 127 s. Priority keys beyond their share also take a saturated link from new keys: 48 s in its first 3 h |
| `long-interval-transient`: 53.4 records a key | Of two young peers, the newcomer got the records | The older one goes first, as before: 50.5 |
| Seed 30 missed the floor at 3.5 dials a peer | First visits were held to half of the dials, and the pace renewed records that were due only so that other visits could carry them | Neither applies where visits are scarce |
| `regional-trickle`: 0.55% unfindable. Wrong guess: new keys outranked renewals (no change at all) | Late keys of the trickle counted as deficits, and each took a dial | They do not count where visits are rare, as before: 0.01 to 0.03% |
| A first announcement on a link without a limit: a third more dials | The search for the stream limit read as a full link, and split each visit | Only a known limit splits visits |
| Batch peers kept removed keys behind a backlog | Renewals now follow new keys | A renewal that deletes keys takes turns with them |
| Seed 3405: repairs waited for hours | On a link of 61 bytes/s, late probes outranked all repairs above 16 holders | There they follow the 18th holder: 6.3% of the checks at 17 holders or fewer, against 17%. With one holder less in each count, 3.4%. Letting them follow the 19th instead gave 4.7% |

## Scarce dials

A value per record is the wrong unit where visits are the limit. Four runs of the planner's model each, with 100 peers at 5% churn:

| Variant | Unfindable at 3.8 dials a peer | At most 17 holders at 7 dials |
|---|---|---|
| The ranks | 15.4% | 1.7% |
| By value, with the ranks' delay for small repairs | 17.4% | 3.0% |
| The sum of a visit's values instead of its best | 17.8% | 2.0% |
| No delay | 17.0% | 2.4% |
| No delay, and no early pace | 14.5% | 2.3% |
| **The same, and one holder less in each count** | 14.6% | 1.1% |

Overloaded seeds are still somewhat worse than with the ranks: seed 30 has 24% unfindable against 18%, seed 1870 has 46% against 40%, and seed 76 has 6% against 3%.

## The cost of an event

`BenchmarkEventsOfARecovery` and `BenchmarkEventsOfADiscovery` time calls on the thread's CPU clock at 200,000 peers, on loaded cores. One run each, in ms:

| | Longest `Poll`; its p99.9 | Longest `Answer`; its p99.9 |
|---|---|---|
| A recovery with fragmented ledgers | 17.8; 5.2 | 1.4; 0.03 |
| A discovery with small calls, at twice today's `maxPollCost` | 8.7; 5.2 | 27.6; 6.5 |

The longest calls were not traced. A fifth of the planner's time went to building the selected cells from ranges, which is now one pass.
On sockets, `small-calls-during-discovery` kept 165 dials a second, where the ranks fell to 13, and its longest hold of the mutex was 60 ms of wall time on loaded cores.
It still misses its bound, with 67% findable after 2 minutes. The small calls probably take the dials that the bulk load needs.

## What stands in the way

- A recovery completes keys to 16 holders, and churn takes about 0.8 records a key each hour meanwhile. After half of the peers depart, the link is also a quarter idle for 10 minutes, until probes have found them.
- A first announcement needs 19 holders and their repairs, and the link is 99% used.
- `ResendAll` and `DiscardLedger` still visit every peer in one event.

## The value of a late probe on a slow link

A late probe first had a lower value where queries take much of the link. Together with the second queries that guard against crashed peers, generated seed 3405 then broke P2 outside its overload, in 17 of 17 runs.

| Value | Unfindable share in seed 3405 |
|---|---|
| 0.001, and overdue probes lower too | 1.3% |
| 0.007 | 0.53% |
| 0.015, the discount | 0.14%, and two checks that no overload excuses |
| 0.03 | 0.02% |
| **0.05, as on any link** | 0.08% |

Counting a further holder less gave 0.26%. The discount is deleted: departures that go unnoticed cost more than the records that the probes displace.
The run uses only half of its link of 61 bytes/s while records are owed, which is not traced.
