# One measurement of the link

## The problem

`capacity_keys` was 10 to 500 times too high in three large runs, so the node accepted keys that it could not keep findable. There were four causes.

| Cause | Effect |
|---|---|
| The limit counted as met only if twice the streams delivered no more | With every connection busy that experiment cannot run. Two connections on a link of 80 bytes/s saved 3,100 keys at a utilization of 15 |
| A sample counted only if no visit waited for a dial | A large network always has one waiting |
| A restart kept only the peak rate | The stream limit doubled up to the connection cap, and the link was never measured again |
| Without a measurement, stats showed what the connections could carry if only the slow peers took time | 4 trillion keys. On 600 peers behind 40 connections: 4.8 to 25.6 million, against about 1.5 |

The estimator also had a peak rate, a peak of sent bytes, a mean of saturated samples and two thresholds for "saturated". Admission, stats and the scheduler each read another.

## The design

`capacity.Link` keeps one rate and one flag, for all planners of a process. The rate is the highest sample until two samples have met the limit, and then the median of the last five that did.

| Question | Option | Result |
|---|---|---|
| Evidence while all connections are busy | Halve the streams, and see whether the rate stays | Not possible with two connections. As the only evidence it was not built |
| | The delay of queries | Not built: fair queueing hides it |
| | **Long chunks take half of the sessions while work waits** | It does not matter whether the link, the CPU or the peers set the rate. A sample far below the known rate is ignored, because slow peers have then taken the connections |
| Finding the fewest streams at the cap | A trial with half of them every tenth sample | On real sockets 50,500 records/s against 54,100 before, in one run each |
| | **No trial if fewer streams did not reach this rate before** | No sample at half the rate in the next run |
| "Far below the known rate" | By the bytes sent | Right in virtual time. On real sockets the limit was never found: with samples of 2 s, socket buffers inflated the first peak |
| | **By the bytes or by the acknowledgements** | Found after 19 s, which is 19 chunk times |
| A measurement below a declared limit counts | Under half of it, as before | Up to twice the true capacity (calculated) |
| | **Under five sixths** | No scenario changed its verdict |

A bandwidth schedule replaces the measurement with its own cap for a part of each day, so the link also remembers the last limit that lay below the cap.

## Results

The truth is the key count at a utilization of 0.8. One run each, on a loaded machine.

| Run | Before | Now |
|---|---|---|
| Virtual time, 1,200 peers on an undeclared link | | 0.95 to 1.01 of the truth from the second hour on |
| Virtual time, two connections on 80 bytes/s | No limit | 1,823 keys, and the scenario passes |
| Real sockets, an undeclared link of 1 MB/s, 12 connections, a kill after 80 min | | 0.90 to 1.0 after the first hour, also across the restart. 95% of the link was used |
| Real sockets, 40 connections as the limit | 3 to 17 times | About 1.15 after 40 min; the truth is calculated from the mean rate of an earlier run |

### The first hours

The capacity was up to 1.35 of the truth in the first hour. The link is known by then, but the churn is not. P5 forbids a refusal under half utilization, and in a calm network
the key count for 5% churn takes only 0.42.

| Option | Result |
|---|---|
| Extrapolate the first departures, less two standard deviations | No change on 200 peers. At full size the node had seen a churn of 0.6% after 10 minutes, and 1.5% after 17. Deleted |
| Assume 5% in the first grace | `refusal-after-mass-departure` was refused its first call |
| Report that, and admit as before | `capacity_keys` was no longer the limit, on which two tests of syncs and the docs rely |
| **Assume 5% in the first grace, once the node has met its limit** | A node that is near its capacity by then has a backlog of many graces. At most 1.08 of the truth in `capacity-on-a-link` |

The departures of a downtime also counted as turnover without its time, and the capacity read 0.74 of the truth after 12 h down. The window now includes the downtime.

## `keeping_up` and the coverage

`keeping_up` was true beside a backlog of 72 minutes, because only new keys and whole regions counted. It is now false if held keys, or over 1% of the peers, have waited for half a grace.
Peers that no longer count as holders are left out: one that never reads would otherwise raise the alarm for ever.

It was then still true in a first load, with over half of the keys unfindable and the oldest 15 minutes old. P6 allows that, but P2 says that a new key takes "seconds to minutes" on a node that keeps up.
It is now also false once over 1% of the keys have waited for an eighth of a grace, or will at the known rate. A shorter time would flag the pacing of dials, which takes up to 9 minutes.
The same run then lost 3% of its keys to a mass departure, with `keeping_up` true: only established keys counted as lost, and it was under an hour old. Such keys now count as late.

The coverage read 0.12 at a true 0.97 after an eighth of the peers had left. Three errors multiplied:

- Eight failures in 48 visits put twice that share on every peer, also on those that had just answered. A cumulative sum of the excess failures now dates the departure. It applies to the peers
  that were last seen before, at the share that their visits show.
- Each departure counted 1.3 times, for the newcomers. Departures and arrivals are now separate, and only the larger counts. A test compares the formula with random draws.
- The 21st holder did not count.

In the planner's model a seventh of 1,200 peers leave, and 0.97 of the keys stay findable. The old estimate jumped between 1.00 and 0.07. The new one falls to 0.85, and is above 0.95 two minutes later.
With two standard deviations on the departed share, instead of one, it fell to 0.74. The full-size run was not repeated.

## What stands in the way

- A link that slows is followed only if the search has room: with two or three connections, the old limit stays until it expires.
- A limit expires after 22 h in which no minute had waiting work. The node then accepts keys as on a first load.
- A shard's checkpoint may come from another machine. Its measurement holds until two or three samples outweigh it.
