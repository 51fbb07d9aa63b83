# One value per record

## The problem

On a full link the seven ranks of [the chunk scheduler](chunk-scheduler.md) were 1.5 to 2.7 times slower than a model that sends the cheapest keys first. They could not compare a repair, a renewal and
a new key: deficits above 6 were all equal, overdue renewals took half of the link while two thirds of the keys were unfindable, and a first announcement gave each key 21 holders before the next got one.
Nothing was sent before the whole network had been dialled, and `DeficitIndex.Count` visited every peer with a deficit while the table was incomplete. [The scheduler](../../docs/scheduler.md) describes the result.

## Options

| Option | Outcome |
|---|---|
| Switches inside the ranks (a prototype) | Shortened the time to 90% findable, but not to 100%. Each case needed other switches |
| A margin of 0, 1 or 2 holders before a key counts as complete (a model) | 0 and 1 recover equally fast, and 2 is 10% slower. 1 was taken at first; [see below](#the-closest-peers-first) |
| New keys to 16 holders, and to 19 before they are due | Not built. By calculation a first announcement of 5 h must deliver most of the last three anyway |
| **New keys to 19 holders at once** | Kept. It needs no second pass over a region |
| The floor by laxity: its work goes first once the link has just enough time left | Not built. It needs a rate, and on a large backlog it takes the whole link for hours |
| **The floor by a pace: what is left, over the time to the earliest deadline** | Kept. It replaced the sweep lead and needs no rate |
| A sorted index of deficits | Deleted. Each peer keeps its own, and a count reads at most 384 neighbours from the peer table |

## First results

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

## The closest peers first

The recoveries were still 10 to 40% slower than their targets. After half of the peers departed, 90% took 5.9 records a key, where bringing those keys to 16 holders needs 4.0. The rest replaced holders that were lost
meanwhile, half of them to newcomers. A newcomer displaces the farthest of a key's 20 peers, which costs nothing if that one lacks the key. The model filled the closest peers first, and the planner whichever it visited first.

Hours until 90% and 99%, one run each. Each row adds one change.

| Change | `half-of-the-peers-depart` | `downtime-30h` | Link use in the former |
|---|---|---|---|
| Before | 1.64; 1.89, and 16 checks fail P2 | 4.37; 4.86 | 97.5% |
| A record has the value of the holder that it adds after those of the closer peers | 1.45; 1.73 | | 97.6% |
| A chunk takes only its own records from the link's budget | 1.40; 1.71 | 3.77; 4.41 | 98.9% |
| **Keys are completed to 15, and the 16th holder is worth 0.1** | 1.16; 1.57 | 3.77; 4.29 | 99.1% |

Twice the stream limit gave 1.39; 1.66 instead of the third row, but the search for that limit would undo it. Slow, failing and young peers are not counted as going first.

Mixed faults, with 600 peers and 50,000 keys on a link in proportion; one run each, before and after all changes on this page up to the release's.

| Fault | Hours to 90%; 99% | Checks at 17 holders or fewer | Dials/s |
|---|---|---|---|
| 12 h down, then ingest for 2 h | 2.12; 2.47 to 1.61; 2.13 | 0.44% to 0.44% | 0.47 to 0.47 |
| 38 h down, so that records expire during the recovery | 4.91; 5.55 to 4.16; 4.69 | 0.24% to 0.36% | 0.29 to 0.29 |
| The peers double | 1.83; 3.21 to 1.54; 1.94 | 8.0% to 7.4% | 0.77 to 0.78 |
| Half depart, with 80% of the keys in an eighth of the keyspace | 1.74; 1.97 to 0.87; 1.21 | 5.0% to 0.6% | 0.63 to 0.62 |

The gain costs slack only during a recovery, when keys wait at 15 holders instead of 16. The mass join had a defect of its own: the earlier holders lay outside the prefix in which the planner looked for them, so 8% of the keys
passed for new ones and went last. That alone took its 99% from 2.95 to 1.94 h, and its failed checks from 0.9% to 0.001%.

## The start, and visits as the limit

Runs at full size and on 14 nodes showed these. Each was then reproduced in virtual time; one run each.

| Symptom | Cause | Change and its effect |
|---|---|---|
| The first transfer came after 60 s at 60,000 peers | The first region waits for 21 live peers in each of 11 distant subtrees. A waiter raised only one candidate at a time, so those 250 dials ran in series | A candidate goes with the first peer that it can displace: under 8 s, and twice the records in 150 s |
| Some nodes still sent 2,700 records a minute | Their keys arrived after the node's own lookup, which had left a few large regions. The cursor released a little of each, and those keys filled the window until the discovery reached them | A partial release waits for its region's lookup: 470,000 records after 24 s instead of 2,000 |
| No records, with all dials busy | Overdue probes had no share of the dials, and 42 waiting peers stop the release | They share half with first visits while keys are held: 90% after 6,460 s instead of 12,900 |
| A burst waited behind repairs | Its keys stayed held, so the repairs' visits could not carry them | A backlog of under half a window is released at once: p99 746 s instead of 1,197, with a limit of 667 |
| Keys fell to 14 holders 10 minutes after they were findable | Slow peers got no new key before it was established, and the 20th peer none either | Both do. Checks at 16 holders: 0.62%; 0.36% with the first change; 0.02% with both, for 6% more time |
| Slow visits left the link 40% idle | Busy connections read as a full link, so a visit carried only its best records | It carries all while dials take the connections: link use 66 and 72% instead of 60%, and a seventh of the checks at 17 holders or fewer |
| Probes came in waves | The failures of a burst of probes time out after its answers, and raised the departure alarm again | The alarm discounts the visits that are under way, and the probes are staggered after it. Only a unit test covers this |

The rule of the last row but one is gone again. [Few visits](few-visits.md) has its replacement.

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

Overloaded seeds were then still worse than with the ranks. The order was the wrong place to look: with 4 visits a peer, up to a quarter of the 23 holders have left unnoticed, and records are free. Shares of the checks that are unfindable:

| | The ranks | At most 23 holders | 26 | 30 | **32** |
|---|---|---|---|---|---|
| Seed 1870 | 40% | 46% | 33% | 26% | 25% |
| Seed 30 | 18% | 22% | | | 0.9% |
| `scarce-dials-churn` | | 4.0% | 1.4% | 0.5% | 0.3% |

40 holders gain nothing more. 32 cost 30 to 40% more records, so a link with a known limit keeps the bound of 23.

## The cost of an event

`BenchmarkEventsOfARecovery` and `BenchmarkEventsOfADiscovery` time calls on the thread's CPU clock at 200,000 peers, on loaded cores. One run each, in ms:

| | Longest `Poll`; its p99.9 | Longest `Answer`; its p99.9 |
|---|---|---|
| A recovery with fragmented ledgers | 17.8; 5.2 | 1.4; 0.03 |
| A discovery with small calls, at twice today's `maxPollCost` | 8.7; 5.2 | 27.6; 6.5 |

The longest `Answer` was 20 inserts into slices of pointers during a garbage collection. With one move for each reply, and the pending candidates kept as positions, it takes 3.3 ms. The longest `Poll` of the recovery still takes 17 ms, and is not traced.
A first visit at 60,000 peers costs the planner 190 µs. It cost about 700 while every commit and every answer scheduled the pending candidates again.

At full size the mutex was held for 2.3 s of wall time. The probable cause was that a large commit yielded the processor 32 times with the mutex held. It now updates each node of the key index once, in 2 ms, and does not yield.

`small-calls-during-discovery` had 67% findable after 2 minutes on sockets. It now has 98%, in one run on loaded cores, with a longest hold of 76 ms of wall time.
It is not in CI, and cannot pass as written: its outage suspends P2 for longer than it runs, and a run in which no key becomes due fails.

## What stands in the way

- Departures take about 0.8 records a key each hour during a recovery. After half of the peers depart, the link is also partly idle for 10 minutes, until probes have found them.
- A first announcement needs 19 holders and their repairs, and the link is 99% used. So does `ingest-burst`, whose p99 is 0.53 to 0.56 h.
- `selectBelowFloor` took 110 ms among 45 peers with very fragmented ledgers. It has [another algorithm](connection-budget.md#the-mutex) now, which was not run on that case.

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
The run used only two thirds of its link of 61 bytes/s, because the transport allowed one session for each record a second, and that one waited for dials.
With four, 1% of its checks have 17 holders or fewer instead of 8%, and it passes.
