# PLAN-24: renewals of spare records starved all repairs

**Found by** CI's generated seed 30: 650 peers, 5% hourly churn and 3.5 dials a peer.

**Symptom.** The node missed the floor in 5 of 5 runs (19 or 128 violations), and a plain sweep did not. An earlier commit had passed.

**Cause.** A peer's assignment shrinks when newcomers are found, and grows again with each departure that is found. The ledger still has old entries
for the regained positions, so they were due with a deadline in the past, and the peer went to the head of the queue. One peer was dialled four times in 14 minutes.
In a trace, 869 of 1,995 renewal visits renewed under a quarter of an assignment. Overdue renewals have the floor's rank, so no repair started after hour 28,
and the replacements of departed holders never got their keys.

The commits that were suspected were not bisected. Runs of one build differ, and two other seeds of the scenario had keys with exactly the 15 deliveries that the floor needs.

**Fix.** While dials are scarce, a renewal that covers only spare records waits for half a churn period, as a missing spare record already did. Any other visit still carries it.

| Change | Seeds of the scenario: fewest deliveries of a key, or violations | Unfindable share |
|---|---|---|
| None | 30: 128 violations; 31: 15; 32: 15 | 0.38 to 0.48 |
| **Spare renewals wait** | 30: 19; 31: 15; 32: 19; 33: 18; 34: 19 | 0.14 to 0.19 |
| A renewal waits 2.5 h after the peer's last visit | 30: 19; 31: 16; 32: 16 | 0.16 to 0.19 |
| Both | 31: 18; 32: 19; 33: 18; 34: 19 | 0.12 to 0.16 |

The first change was chosen because it extends an existing rule.

**Cost.** The freed dials carry repairs, so seed 30 sends 31 records a key instead of 24.

**Tests.** Seed 30, and `TestRenewalsOfSparesLeaveScarceDialsToRepairs`, in which 13% of the checks fail instead of 37%.
