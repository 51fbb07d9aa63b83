# Holding the floor

## Problem

About 0.6% of the generated scenarios missed the floor where a plain sweep held it. The scheduler had one mechanism for it: overdue
renewals and new keys go first while they are behind the pace of a plain sweep. A dump of the ages of each failing key's deliveries showed five causes.
Counts are violations in one run of the seed, in virtual time.

## Causes and changes

**Records that were sent together age together.** The pace is 1.25 times the mean rate, so a clump of renewals ran over 2 h late
while repairs and small calls used the link (seed 249: 17). Now a renewal that is between 15 minutes and one grace late goes first, whatever the pace.
A later one has missed the floor already, as after an outage, and only keeps the pace, so a catch-up still leaves room for repairs.

**A first announcement is one such clump.** Its records all reach 22 h within a few hours, and a slow link needs 12 h or more to renew them (305: 525; 2276: 60).

- First try: move the deadline of an early slot ahead by three times the link's time for a sweep. 305 passed. 2276 had 40, because the early renewals now delayed the last new keys
  past 24 h, and they ran in slot order, not by age.
- The pace of new keys was never behind: its lag was reset whenever the head of their queue was under 9 minutes late, which just-in-time releases make the normal state. It now runs while any wait.
- Kept: the deadline stays, and only the pace begins earlier (`SweepLead`). A long renewal sends its oldest entries first. 2276 passed once, and then had 16.
- The ledger also invented much of the clump: a peer's first visit dated its whole assignment, though most keys were released hours later. An entry is now dated from its first keys. 2276 passed, with 23.1 records a key instead of 27.7.
- At the floor's rank that early pace took a whole overloaded link, and the last holders of new keys, which count as repairs, waited for 20 h (659: 510). It now ranks with a deficit of 4.

**Probes ignored the link.** They needed only a free connection, and took 40% of a link of 17 bytes/s. Where they take over a tenth, they now wait for the concurrency limit by rank.
By itself that was worse: the waiting probes started together, timed out in the node's own queue and counted as 10 times the true churn. A cap on the probes in flight
failed too, because each late one became a retry and freed its slot. The cap is now on all sessions. Each chunk also ends with a query, a third of the bytes on such a link, so a chunk lasts for at least 32 records of the link.

**A trickle took the dials.** With 4 dials per peer, 162 keys in one region took 35 of every 52 dials, because new keys were overdue after 9 minutes (317: 438).
Their deadline now grows with the time between visits.

**Spares do not count.** The floor counts a delivery only if the peer was then among the 20 closest. In seed 1240 ten holders of a key left within a day and four
joined; the other six replacements had got the key as spares, and renewal by age skipped them (2 violations with ample limits; 858: 72).

| Option | Cost |
|---|---|
| Renew a spare's records at the next slot | About 4 records a key (estimated), beyond the target of 40 |
| Renew them when the peer moves among the closest 15 | About 0.9 (estimated) |
| The same, but only where under 16 deliveries of the last interval count (**chosen**) | A set per peer, and a count over the neighbours' ledgers at some visits. No measurable records: 35.89 to 35.97 without it and 35.88 to 36.02 with it, under transient churn |

## Probes that take every connection

In the fleet's fourth run, probes left new keys only the floor's pace. `virtual/fleet-node` did not show it. A model with 1,250 peers, 32 connections and 6 s round trips did, once
the policy's estimate of a visit's time was halved, as unmeasured time halves it on busy machines. After 13 h, 67% of the keys were findable. With an eighth of
the sessions reserved for renewals and new keys, 93% were, and the fewest holders fell from 17 to 16. With a true estimate the reserve changes nothing (p99 7.4 h against 7.6 h).
The search for the stream limit also stood still while no session was free; it now goes on.

## Newcomers beside a cluster

`virtual/discarding-cluster` failed 2 of 22 runs with 14 holders: peers that had joined right beside the cluster were unknown for hours. Asking each responder for its
near buckets changed little (15 or 16 holders in 24 runs). The cause was the prefix of the second query: it was shorter than the cluster's, so the one that mattered contained
the cluster's key and was skipped. With a longer prefix, 12 runs had 18 or 19 holders.

## Result

With these changes and those to admission and the coverage estimate, 4 of 1,000 fresh seeds show a defect, against 23 before. Two are misses of the floor.
Seed 249, a link of 19 bytes/s, still missed it in about half of its runs before the change to admission, and passed the one run after it. It has since [passed 11 of 11 runs](../bugs/checks/kb49-withheld-scenarios.md), and CI runs it.
