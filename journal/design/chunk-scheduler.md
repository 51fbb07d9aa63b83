# The chunk scheduler and the capacity model

## The problem

The planner at `191be65` had 16 scheduling rules, four estimates of throughput and six rules for refusing keys. It passed its own scenarios and
failed `low-dial-rate`, `low-connection-cap`, `throughput-underestimate`, `returning-empty-peers`, `staggered-return` and `ip-limits`, with stats at
"keeping up". 38 added lines made it pass four of those and still fail the others, so it was replaced. [Architecture](../../docs/scheduler.md) has the result.

## What a prototype had shown

| Rule | Without it |
|---|---|
| Strict ranks | One deadline order failed `slow-minority` on 2 of 3 seeds |
| Repairs before probes | Checks at 17 holders or fewer rose from 0.34 to 0.87% after a heal |
| A chunk in flight counts as delivered | 2 of 3 seeds failed |
| A key limit after a timeout without progress | 268 records a key against 11, with slow batch peers |
| Spares and delayed repairs where dials are scarce | 2.5% of checks at 17 or fewer against 0.5% |
| Samples limited by the work at hand are ignored | Over 90% of small calls were refused |

That prototype was worse than the old planner on `trickle-starves-bulk` (26% of the keys unfindable), `small-calls-behind-bulk`, `slow-peers`, `restore` and on sockets
(6.3 s against 4.0). Its estimator limited the sum of expected stream rates. This one searches for a stream count instead, and lets small transfers pass by their records.

## Failures of the first version, and their causes

Each row is one run unless it says otherwise. Seeds are those of the generator.

| Symptom | Cause | Change |
|---|---|---|
| About 20 runs never ended. Wrong guess: they were slow | A repair chunk chose positions without keys, so its acknowledgement changed nothing | Deficits cover only positions whose watermark is higher, and the chunk after an empty one covers the whole need |
| Seed 22 never ended | Above its bound the ledger merged the entry that a chunk had just split off | Merge the pair that loses least; a recent sequence is worth most |
| `trickle-starves-bulk`: 22% unfindable. Wrong guess: the priority lane | A peer with a repair was in no other queue, and the floor's pace starved repairs because it counted records where visits were scarce | Such a peer also queues for its new keys, and a completing visit counts toward the pace |
| `slow-minority` failed on 5 of 6 seeds after that change | Slow peers then took every connection at the floor's rank | They do not queue twice. Their first chunks go by deficit. 8 of 8 seeds pass |
| The same. Wrong guess: probes were starved by repairs | | A very late probe ranks with a deficit of 4. By itself it fixed no seed; it was kept as a bound on a probe's wait |
| 8 of 150 seeds and `small-network` refused keys for "the speed of the peers" | A chunk that shared a slow link was blamed on its peer | A peer's rate falls only if the link had room, or if more streams were still adding throughput |
| Up to 497 streams on a link of 6 records/s; healthy peers timed out | The search doubled the limit on noisy samples | Streams are bounded by the records per chunk time, once they have been many for the rate |
| `small-network` admitted 26,100 keys and lost a third for 3 h | The link rate was the peak of noisy samples; after a clock jump every renewal had the floor's rank | The mean of saturated samples; the bound on lateness applies only while dials are scarce |
| Coverage 3 to 10 points too high during a load | Per-bucket counts of held keys round down | The estimate also uses the commit sequences of the holders |
| Coverage 0.88 against 0.51 after a mass departure with scarce dials | Departures per hour lag when visits are rare | The share of recent visits that failed |
| `ingest`: 181 dials a peer against 170. Wrong guess: dials for upkeep were not counted (179.6) | Each newcomer started with an empty pacer | It inherits its neighbour's |
| Floor missed at 3.5 dials a peer and 5% churn (seed 30: 1,956 violations) | Lookups were 10 h old when the records followed | Looking up region by region alone made it worse (2,973). Sending on the first visit, with up to three times the records, gave none |
| `recovered-peers`: keys refused 13 h after peers became fast again | Peer rates never fell back to unknown | A chunk far faster than predicted clears the rate, and eight in a row clear all |

One change was a mistake that made scenarios pass: the node read its bandwidth limit from the transport, and the simulator implemented a slow link with that
same limit, so the node was told about the link. It was noticed in the text of a refusal. The simulator now hides it.

## Speed

Old and new alternately on one 8-core virtual machine, two runs each. Every sampled key was findable.

| | `191be65` | New |
|---|---|---|
| 1 million keys to 500 servers: wall time; CPU, s | 25.7, 33.1; 14.4, 17.9 | 28.3, 34.0; 14.4, 17.9 |
| 10 million keys to lightweight peers, million records/s | 5.7, 6.6 | 6.7, 7.2 |

## Priority keys beyond their share

| Order | `reduced/real-time-load` | `restore` |
|---|---|---|
| With new keys, by their earlier deadline | The archive is 62% done after 88 min; `191be65` needs 29. Small visits held all 21 connections | Passed every run |
| Last rank | 99% within 28 min | Failed 1 of 2 |
| With new keys, 24 min later | Passed 8 of 8 | Failed 1 of 8 |
| The same, unless the link is saturated | Passed | Failed 1 of about 15: overdue renewals went first |
| **The same, and first in their rank if it is** | Passed | Failed 1 of 46, always in one region; not traced |

With the last rank, a visit for priority keys sent them as new keys and did not count in their pacer: 332 dials a peer against 170. Every dial now counts in both pacers.
In `reduced/overload`, small calls at a quarter of the rate took half of the bytes, because they are sent twice. While the backlog is too long only a twentieth gets priority.
Refusing the others instead failed `small-calls-behind-bulk`.

## Probes that stayed together

`fewest-dials` failed 4 of 19 runs, with six newcomers of the last 40 minutes. They looked like chance. But where the visit budget set the time of a probe it had no jitter,
so a region was probed all at once and then not for an hour. With jitter 30 of 30 runs passed, and the checks at 15 holders fell from up to 3e-4 to at most 6e-6.
