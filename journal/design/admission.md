# Admission that refuses only in overload

Generated scenarios refused calls at a utilization under 0.5, which P5 forbids. Figures are measured, one run each, unless they say otherwise. Seeds are those of the generator.

## The wrong estimates

| Symptom | Cause | Change | Scenario |
|---|---|---|---|
| Seeds 279, 305, 1450, 1466: a backlog of 1 to 4 h at a utilization of 0.43 to 0.49 | The node compared its real backlog with a limit that P5 defines for an ideal node. Any overhead makes that gap grow without bound, so no margin could cover it | The backlog refuses only while a leaky bucket of the admitted records, which drains at the model's rate, is over 0.8 of half a grace | `refusal-behind-lookups` |
| Seed 626: the capacity was reached at 0.486 | The measured rate counted only records, and queries took the rest of the link | The estimator also measures the gross rate, from the bytes sent | `refusal-on-measured-link` |
| Seed 2611: 369 keys refused at 0.06 for "the speed of the peers" | A visit for lane keys counted as one record, so 141 streams shared a link of 1.8 records/s. Their acknowledgements came together and read as 21 records/s, against which every peer was slow | Lane keys count with their number. A peer is blamed only against a rate at which bytes were really sent | `refusal-after-small-calls` |
| One departure of a quarter of the peers lowered the capacity | It entered the turnover like lasting churn | The least capacity uses the mean of 11 graces without up to two outliers | `refusal-after-mass-departure` |
| `slow-peers` stayed at 2 to 6 streams and 1 record/s for 5 h, once virtual time ran the real sender | Streams of under 8 records in a chunk time counted as a congested link, for ever. These peers take 7.5 | A prompt answer under load rules congestion out. 128 streams after 40 minutes | `slow-peers` |
| Found by reading: the capacity among under 21 peers assumed 21 records a key | | One record per peer | A unit test |

## Options

| Question | Option | Result |
|---|---|---|
| What drains the bucket? | The whole rate | Tolerates a rate that is 23% too low, but a closed-loop load then runs hours ahead of its announcements (calculated) |
| | The rate less the upkeep of all saved keys | Tolerates only 6% for a burst of 6 h (calculated) |
| | **The rate less the upkeep of the announced keys** | About 14% (calculated). The gross rate of two saturated links was within 1% of the truth |
| The least capacity | 0.6 of the rate, and always without the two highest of 8 samples | `small-network` failed P2 |
| | 0.55, and the same | On 45 peers that mean is biased: 20,600 to 25,400 keys on 4 seeds, against 19,500 to 22,800 before, and one failed P2 |
| | **0.55, without samples 3 standard deviations above the rest** | It passes on the 2 seeds that were run |
| Small calls | Two buckets, with a twentieth of the rate for priority in overload | Replaced: three overlapping conditions |
| | **One bucket of deliveries**, in which a priority key counts twice | The committed scenarios keep their verdicts |

The price: a backlog that overhead has left no longer slows the callers. In `refusal-behind-lookups` the peak utilization, which is the backlog's, rose from 1.8 to between 5 and 7, with all changes together. The capacity still bounds it.

Refusals are rare events, so the margin was read from every snapshot instead: the utilization that `capacity_keys` would have. On 120 bandwidth-limited seeds and an intermediate
version it was under 0.5 at some time in 7, of which one had a call to refuse. What remains:

- In its first hours a small network has too few departures for an estimate: 0.41 and 0.44 on 34 and 51 peers. Three minutes offline also counted as departures: 0.30.
- When churn falls from 5% to 0.5%, the simulator's utilization falls at once, and no node can know that yet: 0.41 in seed 279. To be safe there the node would have to
  admit 0.94 of the link at 5% churn (calculated). The simulator was left as it is.

## Marked keys

`priority-flood` at first had 50,000 marked keys, 4.5 h of the link.

| Version | P2 violations |
|---|---|
| Before | 310, of earlier keys: up to 90 streams, and almost no repair |
| Lane keys count in the concurrency, and the lane's tokens may go into debt | 198, of the marked keys: newcomers waited behind the whole flood |
| Also: replacements first, and ties in keyspace order | None on 4 seeds. At a fifth of the size 4 of 16 seeds failed, because no deficit covers a key before its release |
| **Also: the lane takes at most a grace of the link** | None on 8 seeds at that size |

The debt was withdrawn: `priority-behind-bulk` had a p99 of 181 s with it, and 50 s on a later commit without.

In `priority-cold-start` the median fell from 431 s to about 80 once the lookups of lane keys went first, closest peer first, and a few lane keys no longer waited for candidates.
The slowest of the 50 keys took longer to fix:

| Query of a candidate | Seeds in which it took over 300 s |
|---|---|
| Its first lane key | 5 of 16. Wrong guesses: keys that were not adjacent in the lane, and peers that answered before the queue was long |
| The same, with a second query where failed peers fill the reply | 3 of 6 |
| Its first lane key only if it is among the 4 closest, and otherwise a nearby key | 1 of 6, and then 6 of seeds 6 to 21 |
| **Its closest lane key on that condition, and the second query** | 0 of 6, and 0 of seeds 6 to 10; at most 117 s |

The 6 seeds include the 5 that failed first.

## Result

Seeds 3401 to 3560 had no violation of P5. Seed 3405 failed for its unadjusted share.

## Two errors of the simulator

- `virtual/datasets` showed a p99 of 4.9 h to findable. Those keys were removed before their announcement and provided again hours later, and the oracle measured from the first provide.
  From the provide that saved them again it is 513 s, within the 10 minutes for continuous ingest.
- The real sender derives a session limit from its bandwidth limit, which revealed a hidden link. With all sessions taken the link was never measured, and `small-network` saved 38,500 keys
  instead of about 22,000. The simulator now hides that limit too. A real node with a low connection cap on a slow link probably has the same blind spot; it was not tested.
