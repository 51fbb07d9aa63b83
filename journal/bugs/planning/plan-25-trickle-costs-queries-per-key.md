# PLAN-25: a trickle of provides costs 21 queries a key (open)

**Found by** an independent tester (a model) of the announcer.

**Symptom.** On 150 peers, 10 single-key provides in 20 s took 211 queries, 40 took 840, and 1,000 took 3,327. P4 says that lookups and streams grow with regions.

**Cause.** `DialPacer` lengthens its delay only after a dial. While a connection stays open, the only bound is one visit for each peer in 0.5 s.

**Attempt, not merged.** Every visit with new keys lengthens the delay. In one virtual-time run of 600 provides in 10 minutes on 40 peers:

| | Queries | Dials | Findable after: p50, p99 |
|---|---|---|---|
| Only dials count | 11,124 | 401 | 0.8 s, 3 s |
| Every visit counts | 1,076 | 567 | 38 s, 150 s |

**Why it is open.** A key cannot be findable without a stream to 15 peers, so keys share streams only by waiting for each other. The attempt would make
a loop of `provide --wait` about 50 times slower, and it raises the dials, which cost a server more than queries.

**Expected failure.** `TestQueriesOfATrickleGrowLessThanItsKeys`.
