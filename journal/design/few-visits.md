# The order of work when visits are the limit

## The problem

[The 14 nodes](reference-fleet.md#the-failed-checks) failed P2 during their first announcement, and used 58 to 91% of their links. On [the full-size node](full-size.md) under a fifth of a burst was findable after 550 s.
The reports could not say why. A temporary trace could: it counted the visits of each period by kind and value, with their duration and records, and the mean time since each holder's last answer.

All figures are from virtual time, one run each. The nodes have 26 connections and 5% hourly churn, and a long round trip limits their visits as the CPU did. Failures of P2 are too rare to count there,
so the measure is the share of the checks with 17 holders or fewer. On the real fleet each holder less was a tenth as likely.

## Probes during a load

The guess was that repairs of the 17th to 19th holder had too low a value, and that a whole visit needed a value instead of a record. It was wrong: no probe ran for three hours, so the node knew of nothing to repair.
Probes and first visits shared half of the visits, and first visits went first. Overdue probes now have a share of their own, beside new keys and first visits together.

| Probes' share, with 3,000 peers and 31 visits a peer in 22 h | At most 17 holders | 90% findable, h |
|---|---|---|
| Half, after the first visits | 22%, and 1.3% unfindable | 4.6 |
| Half | 0.43% | 5.8 |
| Two thirds | 0.18% | 6.7 |
| Four fifths | 0.13% | over 7 |

A count of visits starves probes beside long transfers: `fleet` opened 190 a second, and needed 680 probes. So transfers also earn probes by their duration. Where the dial rate is the limit that only took dials
from new keys (`churn-above-the-link`: 90% after 7.6 h instead of 6.3), so it does not apply while visits wait for a dial. The share is three fifths.

The trace also showed 20,000 queries an hour without a record. A peer with an empty ledger asked for a first visit whatever it needed, and a saturated link refused its spares each time.
Asking only for new keys was too narrow: `trickle-starves-bulk` then took twice as long.

## 19 holders behind a backlog

With probes on time, `fleet` still failed 3 of 102,000 checks. Its keys stayed at 19 holders for hours, probed every 29 minutes, although [19 holders](../../docs/scheduler.md#holders) need a probe every 10.

| Holders before the next key gets any | A full link: at most 17; 90% findable, h | Too few visits, and small calls: the same |
|---|---|---|
| 19 | 0.39%; 3.3 | 0.10%; 4.0 |
| 20 | 0; 3.6 | 0.12%; 3.9 |
| **21** | 0; 3.8 | 0; 4.1 |

21 applies to a node that lacks the visits for those probes, once a key has been held for half an hour. The fleet's holder counts predict about one failure in its load with 20, so the promise costs up to 15% of the time.
A node that has the visits keeps 19 and the usual probes. Three times as many gave `first-announcement` 0.16% instead of 0.7%, but took it past its bound of 6 h, by 44 s.

## When the link is full

A measured limit and busy connections passed for a full link. Priority keys beyond their share then outranked new keys, and set the price below which a visit carries nothing. In a burst every peer has a few of them,
so all dials went to visits that left out the other keys, on an idle link. The guesses, the order of the visits and the slow peers' backlog, were both wrong.

The link is now full only while its rate of the last 30 s is over half of its limit. In `small-calls-beside-a-burst` the p99 fell from 824 to about 400 s, where a visit to every peer takes 340 s. At full size, in one run on sockets, it was 439 s. This replaced the count of
dialling sessions, which added nothing beside it. A threshold of 80% did about as well. Half was kept, so that a dip in the rate of a full link does not change the order.

Transfers that were still dialling counted against the records in flight. The search for the stream limit stops at a gain of under 20%, so it took the resulting rate for the link's. Two latencies are now added to the time in flight:
`reduced/fleet-node` uses 98% of its link instead of 87%. Four add one point.

## Recoveries

After half of the peers depart, two thirds of the keys wait at 15 holders, and each unnoticed departure makes 2 to 3% of them unfindable again. The records allow no faster order, so the node probes three times as often
while such keys wait for a full link. In three seeds, 99% took 1.39 to 1.52 h instead of 1.49 to 1.56, for a fifth more dials. From the 80th minute on, at most 5% were unfindable; before, up to 15%.

After a jump of the system clock, `small-network` met six newcomers with half of its keys at 19 holders, because the last missing holders followed the records that read as expired. They now go first.
That halves the checks at 17 holders or fewer, in three runs each. None of ten runs then found 15 holders after the jump; three of eight had.

## Small calls during the discovery

In a run of `reference-fleet`, the seven nodes with uploads fell from 1.3 million records/s to between 13,000 and 300,000 until their discovery had ended. The lookups of priority keys go before all other first visits, without a share.
The release follows the discovery in keyspace order, which then gets no visit. With 3,000 peers, 4 dials/s, a link of 20 kB/s and 0.1 keys/s in calls of 1 to 10, one run each:

| First visits | Use of the link in the first hour | Uploads findable: p50; p99, s |
|---|---|---|
| No uploads | 0.98 | |
| **Priority lookups first** | 0.65 | 104; 420 |
| Those get half while keys are held, after a burst of 512 ("Share the first visits between priority keys and a load") | 0.75 | 328; 869 |

The share gains the load 6 minutes, once, and triples the latency of the uploads meanwhile. It gains so little because the lane's own transfers take as many dials as its lookups. It was removed, and the stall is PLAN-72.

## Seed 3405

This seed has a link of 61 bytes/s, and is overloaded for its first 18 h. It leaves a few keys at 11 to 14 holders for hours in about two runs of three, and keeps 15 in the others.
The builds before "Make the planner's events and reports cheaper" mostly passed, with 15 holders and so without any margin. Version 0.3.0 fails it in every run, with 0.6% of the checks unfindable against at most 0.04% now.

A trace of the failing keys shows the cause. The least release window is 512 keys, which this link needs over 4 h for, so every key is released at once. The lane delivers a small call, and drops its keys and receipts
5 to 10 minutes after their release. One key then had 3 to 6 holders by the ledger for 9 h, and 15 or more in truth. It read as a new key, so the records for its newcomers had no value.

| Three runs each | Fewest holders | 90% findable, h |
|---|---|---|
| The lane keeps released keys while the released records need over 30 minutes | 13, 13, 13 | 12.1 to 12.4 |
| "Limit the least release window to half an hour of the link" | 16, 16, 14 | 13.5 to 14.3 |
| **Neither** (one run that passed) | 15 | 12.2 |

With the first, other keys stay at 14 or 15 holders, which initial peers lack. The second changes every node with a link under 6 records/s, or more at a short interval, delays the load, and still fails one run. Neither is kept, and the defect is PLAN-71.

Seed 72020 has a link of 48 bytes/s, and breaks P6 in two runs of two: the coverage reads 0.78 at a true 0.69 (PLAN-74). Version 0.3.0 passes it, and so does the smaller window, in one run each. That window is the
first thing to try again, with the real-time scenarios and every generated seed whose link is under 550 bytes/s.

## What stands in the way

- With small calls, these nodes use 80 to 86% of their link. One call of five keys takes all 26 connections for half a minute. With 504 it does not, but that has not been measured on sockets.
- A node with hardly more visits than its probes need spends them on the keys that it has announced, so its first announcement slows toward the end, and uses 55 to 80% of the link.
- In four of those ten runs, `small-network` finds 15 holders at 28.6 h, where five changes hit one region within 25 minutes. In the traced run the search had raised the stream limit to 16, so nothing waited,
  and the repairs shared the link with renewals. Running transfers set no price, because one to a slow peer would leave the link idle.
- `ingest-burst` has a p99 of 0.53 to 0.63 h. The release cursor goes round the regions, so the longest wait is twice the backlog. Releasing the oldest keys first would scan every region once in each cycle of 9 minutes, and was not built.
