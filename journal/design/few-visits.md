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

## What stands in the way

- With small calls, these nodes use 80 to 86% of their link. One call of five keys takes all 26 connections for half a minute. With 504 it does not, but that has not been measured on sockets.
- A node with hardly more visits than its probes need spends them on the keys that it has announced, so its first announcement slows toward the end, and uses 55 to 80% of the link.
- In four of those ten runs, `small-network` finds 15 holders at 28.6 h, where five changes hit one region within 25 minutes. In the traced run the search had raised the stream limit to 16, so nothing waited,
  and the repairs shared the link with renewals. Running transfers set no price, because one to a slow peer would leave the link idle.
- `ingest-burst` has a p99 of 0.53 to 0.63 h. The release cursor goes round the regions, so the longest wait is twice the backlog. Releasing the oldest keys first would scan every region once in each cycle of 9 minutes, and was not built.
- Seed 3405 is overloaded for its first 18 h. It used to keep 15 holders, and now leaves a few keys at 11 to 14 for hours in most runs. That began after "Probe announced keys ahead of the lookups for held ones" and by
  "Make the planner's events and reports cheaper", in three runs each. Of two runs at each of the four commits in between, only one failed, at "Survey a mass departure ahead of the minor repairs". Treating its link as always full changed nothing. The guess, not traced: a key that the lane has delivered leaves the lane at its release, and then waits as a new one.
