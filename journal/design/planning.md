# Sizing before a node exists

**Problem.** The sizing table was a second model: 50 records a key of 93 bytes, plus 20%. A gateway's record has 111 bytes, so a node at the
table's limit admitted 794 of its 900 million keys. With 93 bytes it sat at 97% of its capacity, above the shipped 80% alert.

| Option | Verdict |
|---|---|
| Correct the formula in the docs | It would drift again: the cost of a key fell from 48.5 to 41.5 records while this was written |
| Run the simulator for each question | Exact, but 48 h of 1 million keys took 172 s, and 900 million do not fit |
| Call `capacity.Model`, `ChoosePolicy` and the sender's frame template, and search for the lowest sufficient limit | Chosen |

`TestPlanAgreesWithRunningNode` compares the result with a real node's `capacity_keys`, and `TestSizingTableStaysUnderAlert` reads the docs' table.

**Check in virtual time**, one run: reference conditions, 1,000 peers, 1 million keys of 93 bytes, at the recommended 96,250 bytes/s.

| | Plan, at 48.5 records a key | Measured |
|---|---|---|
| Capacity | 1,333,494 | 1,333,695 reported by the node |
| First announcement of all keys | 8.5 h | 7.25 to 7.5 h |
| Dials per peer and interval | 59.8 | 59.6 |
| Records per key, second interval | 48.5 | 39.5; the planner already renewed by age, and the model followed later |

A second run, with the model at 40 records a key, 300,000 keys and 25,000 bytes/s: capacity 419,351 planned and about 419,400 reported;
40.0 and 39.4 records a key; first announcement 9.6 h and 9.0 h.

The plan overstates the first announcement, because it charges the announced keys a full sweep, and their first renewal is hours away.
Dividing the records by the link rate alone gives 5.6 h, which understates it.

**With the scheduler by value** that error exceeded 10%, because renewals wait behind new keys for half an interval. The plan now charges only the repairs until then.
The runs are `first-announcement` with other values of `nodes.link_bandwidth`, one each, and the times are good to a quarter of an hour.

| 900 million keys at | The keys have their holders, h | Plan with a full sweep | **With repairs only** |
|---|---|---|---|
| 700 Mbit/s | 6.6 | 7.4 | 6.4 |
| 450 Mbit/s | 11.8 | 15.4 | 11.4 |
| 378 Mbit/s, at 19 holders | 14.5 | 17.1 | 13.2 |

Without churn the plan has 18.2 visits a peer, and the simulator 15.4. That is left: it is the number by which a node decides that its dials are scarce.
