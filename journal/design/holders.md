# Holders follow the link

## The problem

A node admitted 2.1 billion keys for each Gbit/s at 22 h, and 2.7 at 44 h. With instant knowledge and 15 holders the limits are 4.0 and 5.8.
The difference is margin: 21 holders cost 39 records a key, and 20% of the link stayed free.

## Options

A model of one key with instant transfers, 300,000 hours each. Records are per 22 h, at intervals of 22 and 44 h. The risk is the share of the time at 16 holders, which should stay under 1e-4.

| Policy; probe period | Uniform churn: records | Risk | Transient churn: records | Risk |
|---|---|---|---|---|
| 21 holders; 29 min | 39.0; 30.1 | 6e-7 | 34.9; 24.9, with one young peer left out | 1e-5 |
| The 19 closest; 10 min | 35.8; 27.6 | 8e-6 | 39.8; 30.6 | 0 |
| The 20 closest, less the newest that lacks the key | 35.7; 27.5 | 9e-6 | 34.0; 24.4 | 5e-7 |
| **The 20 closest, less the farthest that lacks it** | 34.3; 26.3 | 2e-5 | 33.9; 24.4 | 3e-7 |
| The same, and each slot fills all 20 | 34.4; 26.3 | 2e-5 | 34.1; 24.5 | 2e-7 |
| The same without that; 13 min | 34.2; 26.2 | 4e-5 | 33.9; 24.4 | 8e-7 |
| Two left out; 11 min | 31.7; 24.2 | 1e-3 | 28.3; 19.0 | 7e-5 |
| **Two young ones left out; 11 min,** for transient churn | 33.9; 26.1 | 6e-4 | 28.4; 18.8 | 5e-5 |

The saving comes from *which* peer is left out: the farthest is the likeliest to be displaced before it is needed. Filling all 20 at each slot changes nothing, so it was not built.
Assigning only the 19 closest would have needed no rule, but costs more under transient churn than 21 holders do.

One function now decides who is left out, on exact sets. It replaced the rule for young peers, which valued a deficit twice.

## Results

Virtual time, one run each, with `--set nodes.holders=19`. No check of P2 failed.

| Churn; interval | Peers | Records a key | Target | Dials a peer | At 16 holders |
|---|---|---|---|---|---|
| Uniform; 22 h | 1,000 | 34.1 | 35.5 | 147 | 1.4e-5 |
| The same, with a probe every 11 minutes and not 10 | 1,000 | 34.1 | | 135 | 0 |
| The same at 10 minutes, where more peers happened to leave | 400 | 35.5 | | 150 | 1.2e-4 |
| Transient; 22 h | 500 | 28.1 | 30.5 | 142 | 9.5e-5 |
| The same at 11 minutes | 500 | 28.1 | | 130 | 1.3e-4 |
| Uniform; 44 h | 400 | 25.5 | 27 | 146 | 0 |
| Transient; 44 h | 400 | 17.6 | 20 | 137 | 7.8e-5 |

Neighbouring keys lose their holders together, so a run has only a few independent events at 16 holders.

The first build allowed only one peer to lack a key under transient churn too, and took 33.8 records.

## Admission

The node decides, and not the planner, so that the choice and the capacity rest on one load: that of all shards, by the daily mean of a bandwidth schedule.

| Step | Keys of 97,000 that `capacity-on-a-link` saved | Cause of the rest |
|---|---|---|
| 21 holders, 80% of the link | 84,400 | |
| 19 holders, 84% of the measured net rate | 94,000 | The median of five net rates varied by 8%, because acknowledgements arrive together |
| 86% of the gross rate less the probes | 96,800, and 97,000 on a later build | Three of five samples had a link that was idle for a while, which lowered the capacity by up to 17% |
| The upper quartile of nine gross rates | 97,000 in four runs. The gross rate never fell by over 0.2% | |

Of the gain from 2.17 to 2.70 billion keys for 1 Gbit/s, the holders give a factor of 1.16 and the utilization 1.075. The utilization can be higher because repairs displace renewals, which are two fifths of the records.

**What was nearly missed.** A dial sends about 3,500 bytes of handshake, which no limit counts and the simulator's link does not carry. On 8,000 peers and 1 Mbit/s, the additional probes would have taken a third of a real
link to save an eighth. The model now deducts them, from the node's own counters. The simulator's hidden link reports none, so `capacity-on-a-link` stands for a large node only: at its own size a real one keeps 21.

**A wrong guess.** A newcomer was assumed to get the whole link. That scenario at a third of its size has fills of 92 s by that rule, and had 0.2% of its checks at 16 holders and some at 15, while it was
full and ingesting. Half of the link excludes it. Whether the fills or the overload caused that was not separated.

New keys go to all 20 closest at the value of a new key. With 19 they had 18 holders, because one of those is usually left out.

## A cluster

A member keeps room for the shards that it follows for any one other member. That is what it owns at once after a loss, and the placement already spreads it.

| Option | Verdict |
|---|---|
| A share by the members' weights | Ignores that shards are whole: of 14 members with 64 shards, some gain a quarter and some nothing |
| The placement without each member in turn | One run of it for each member in each round, for a state that is reached minutes later |
| The ratio of inherited to owned keys | Refuses every call at a member whose own shards are empty |
| **The inherited keys, and the remaining room divided by the ratio of shards** | Also gives the right `capacity_keys` in an empty cluster |

## What stands in the way

- Two peers left out would save another 8% under uniform churn, at 14 times the allowed risk. Probes every 3 minutes would need 500 dials a peer.
- At 22 h, 14 of the 34 records are renewals that a TTL of 48 h does not need. They buy 26 h of downtime.
- Under a trickle of new keys the dials are the limit, and the link of `capacity-on-a-link` is 70% used while renewals and 20th holders wait. `keeping_up` is false for most of that run, with 21 holders too.
- With slow, discarding and restarting peers at 5%, 5% and 10%, `keeping_up` was false in a quarter of the snapshots in which every key was findable; in 35% with 21 holders, and 46% before these changes. [One cause](connection-budget.md#false-alarms) is fixed.
- The risk of 1e-7 is the model's. The runs have too few independent checks to show it.
