# Renewal by age, and repair by need

## The problem

At 5% hourly churn a key cost 48.5 records per interval. A slot renewed records that a repair had sent hours before, and a newcomer got its whole
assignment even where most newcomers leave within two hours.

All figures are from virtual time with 1,000 peers and 20,000 keys, for hours 44 to 88 of `record-cost` and `record-cost-transient`. A run has about 350,000 checks.
None failed, and none had 15 holders.

| Churn | Change | Runs | Records a key | Checks at 16 holders | At 17 or fewer |
|---|---|---|---|---|---|
| Uniform | Renewal at every slot | 1 | 48.4 | | |
| | **Repaired records renew by age** | 3 | 38.7 to 39.4 | 0 | 3e-6 to 5e-5 |
| | The same with an interval of 44 h, per 22 h | 1 | 30.0 | 0 | 3e-5 |
| Transient | Renewal by age alone | 2 | 43.2, 43.9 | 0 | 0, 3e-6 |
| | **And an allowed deficit of 1** | 6 | 34.2 to 35.8 | 0 | 5e-5 to 9e-4 |
| | The same with an interval of 44 h, per 22 h | 3 | 24.8 to 25.2 | 0 | 2e-4 to 4e-4 |
| | An allowed deficit of 2, before the last two steps below | 2 | 29.9, 30.2 | 1e-4, 2e-4 | 1.1e-2, 1.2e-2 |
| Transient, then uniform | Deficit 1, over the whole run | 3 | | 0 | 5e-5 to 1.4e-4 |
| | Deficit 2 | 2 | | 3e-5, 6e-5 | 3.7e-3 |

A deficit of 2 saves a sixth, and puts about 30 times as many checks at 17 holders or fewer. It was not taken. To repeat it, set `transientDeficit` to 2.

## From 38.7 to 35 under transient churn

| Step | Records a key, seed 1 |
|---|---|
| The first version | 38.7 |
| Wrong guess: the 256 cells of the deficit index overcounted. Exact sets instead | 38.7 |
| The scenario replaced 5.5% of the live peers, because undialable entries counted toward churn but hardly left. Corrected, and the older of two lacking peers goes first; the two were not measured apart | 36.9 |
| Wrong guess: renewals came too early. Ledger entries merge within 40 min instead of 2 h, and none renews before the interval | 36.8 |
| A young peer in the spare's place counted toward the deficit. It no longer does | 35.8 |

## What it broke

- `restore` left 409 keys unfindable when every restored key was given the earliest possible expiry. The slot's time is used unless five holders renew by age.
- Ledgers have more entries, which exposed a [loop in their merge](chunk-scheduler.md).
- Skipping fresh records could delay a renewal past interval + grace if the slot then moved. This was the likely cause of 2 missed keys in one of ten
  seeds of `public-network` at 60% undialable entries. Every record is now due an hour after the interval at the latest.
