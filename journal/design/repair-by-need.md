# Renewal by age, and repair by need

## The problem

At 5% hourly churn a key cost 48.5 records per interval. A slot renewed records that a repair had sent hours before, and a newcomer got its whole
assignment even where most newcomers leave within two hours.

The figures of this section and the next are from virtual time with 1,000 peers and 20,000 keys, for hours 44 to 88 of `record-cost` and `record-cost-transient`. A run has about 350,000 checks.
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

## At 60,000 peers

One run each at 21864cd, with 60,000 keys, all sampled. None of 57.1 million checks failed, and none had 15 holders. Successive snapshots check the same keys, so the checks are not independent.

| Churn; interval | Seed | Hours measured | Records a key | Dials a peer | Million checks | At 16 holders | At 17 |
|---|---|---|---|---|---|---|---|
| None | 6 | 44 to 88 | 21.0 | 15.4 | 10.3 | 0 | 0 |
| Uniform | 1 | 44 to 88 | 38.9 | 56.4 | 10.3 | 1.9e-7 | 2.0e-5 |
| Transient | 2 | 44 to 88 | 35.0 | 56.2 | 10.3 | 3.3e-6 | 3.1e-4 |
| Transient, then uniform | 5 | 44 to 66 | 38.6 | | 7.7 | 0 | 3.4e-5 |
| Uniform; 44 h | 3 | 88 to 102 | 30.0 | 55.9 | 6.0 | 0 | 3.1e-5 |
| Transient; 44 h | 4 | 88 to 110 | 25.3 | 55.3 | 6.5 | 5.6e-6 | 2.7e-4 |
| Uniform, at 14ce0f0 | 8 | 0 to 22 | | | 6.0 | 0 | 4.3e-5 |

The two runs at 44 h were stopped after 95 minutes, before their hour 132, so they lack the final key listing. In hours 44 to 88 they sent 30.3 and 27.2 records.
The excess of the latter is in its first 13 hours, which probably repeat the repairs of the hours before the node first allowed a deficit.

## On sockets

`record-cost` with 300 unmodified servers first gave 40.6 records a key under uniform churn, above the target of 40. The guess was that late answers on a busy
machine caused repairs. It was wrong: the same seed and size give 40.6 in virtual time, and seeds 2 and 3 give 39.0 and 37.2. The spread is the churn that a seed
draws among few peers, so that scenario's bound was raised to 42. Seed 2 gave 37.7 on sockets. No check of six runs had under 17 holders.

## What it broke

- `restore` left 409 keys unfindable when every restored key was given the earliest possible expiry. The slot's time is used unless five holders renew by age.
- Ledgers have more entries, which exposed a [loop in their merge](chunk-scheduler.md).
- Skipping fresh records could delay a renewal past interval + grace if the slot then moved. This was the likely cause of 2 missed keys in one of ten
  seeds of `public-network` at 60% undialable entries. Every record is now due an hour after the interval at the latest.
