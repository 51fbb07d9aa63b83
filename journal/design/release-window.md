# Releasing new keys through a window

## Problem

Whenever a bulk load saturated the node, keys that were already findable dropped below 15 holders: in the first fleet run, and in
[finding 11](promise-check.md) of the promise check. Seven [patches to the scheduler](scheduling.md) had each reduced this, and
none had ended it. They shared a cause: every transfer sent everything up to the latest commit. A key's holders therefore got it
hours apart, and repairs and renewals grew with the backlog.

All figures are measured in virtual time, one run each unless stated. *Burst* is the promise check's finding 11: 200 peers and one
call that needs 5.4 h of the link. *Fleet node* is 20,000 peers and 1 million keys on a link of which upkeep takes 58%. It ran with a
22 min interval in a patched simulator; `virtual/fleet-node` is the same load stretched to 22 h.

## Options

| Option | Outcome |
|---|---|
| Count a call's own keys at admission | Not built: a large call would never be admitted, and it needs `--max-bandwidth` |
| Weighted fair queueing of records between classes | Not built: one slow peer under repair would throttle every other class |
| Release by sequence number | Not built: it cannot divide one large commit |
| One sequence per round over the whole keyspace | Not built: a key waits for up to two rounds, which are 12 min on 60,000 peers, against a target of 10 |
| **Release by position, with a watermark per region** | Kept. It replaced the majority rules and the preemption |

## Steps

| Step | Result |
|---|---|
| Before (`7b72cc2`) | Burst fails 2 of 12 runs at two sessions, and 9 of 12 on an unconfigured link. `virtual/fleet-node` fails 563 checks, with 12 holders |
| 1. Watermarks and a window of 5 min; fewer transfers while a repair runs | Burst passes 12 of 12, with 15 to 18 holders |
| 2. The lower share lasts for a grace after a prolonged repair (`337e8c0`) | At 480 sessions, 16 to 18 holders in 12 runs, against 15 to 18 in 10. Fleet node fails 67 checks, with 13 holders |
| 3. A first transfer is no repair; releases stop while upkeep is overdue | Fleet node passes, with 15 holders |
| 4. Probes go most overdue first; releases slow in proportion to the wait | 16 holders, also at 90x |
| 5. The sweep and new keys also yield to waiting probes (`4cb15b5`) | 17 holders |
| 6. Search for the concurrency that reaches full throughput (`6c465f1`) | With slow peers and a fast link, 15,000 keys take 0.8 to 1.1 h, against 20.3 h after step 5 and 3.4 h before step 1 |
| 7. No search while repairs run on a node known to be saturated (`eda34c9`) | A week at capacity: 16 holders in 4 runs, against 14 and 15 |
| 8. Renewals start few and double while they end promptly (`777a95a`) | Catch-up after 12 h offline or a clock step, at 77% of capacity: 3 of 14 runs fail, against 11 of 13 |
| 9. The search waits until a decrease has taken effect | 0 of 12, with 16 to 18 holders |
| 10. Excess renewals are preempted (`441018f`) | With half batch peers or 45 peers: 0 of 16 runs fail, and 3 of 24 in the promise check, against 4 of 10 |

Steps 3 and 4 each hold two changes, which were not run apart.

## Wrong guesses

- **A small window alone protects repair.** It bounds the *length* of a transfer, but 170 short ones leave a repair 1/170 of the link.
  The number of transfers has to fall too.
- **Yield only while a repair runs.** In each gap between two repairs, 170 transfers started, and the next repair ran beside them.
- **First transfers can share the repair queue once they are small.** Real repairs then waited 20 to 30 min behind 2,000 of them.
- **The head of the probe queue shows the delay.** It was ordered by the last answer, so its head was hardly overdue while 7,000 probes were.
- **A prolonged repair means a saturated link.** It may mean a slow peer. Only the response of throughput to concurrency tells the two apart.
- **Time in dials never counts against the window.** Saturation inflates dials, and the window stayed at 186,000 keys while about 12,000
  were delivered in 5 min. That time is now discounted only if the window limited the release.
- **No change of concurrency means that more is worth trying.** Long transfers outlive a lower share, so each halving was followed by
  two doublings, up to 144 transfers on a saturated link.

## Admission from measured throughput

On a link that sustains 21,000 keys, the node had accepted 109,400.

| Rule | Result |
|---|---|
| Refuse while the backlog needs over a quarter of the interval | Replaced before it was measured: it only slows the approach to 100% |
| Capacity from the record rate while new keys wait | 23,200 keys under a flood. A trickle never makes them wait, and reached 49,840; each expiry of the estimate admitted 1,000 to 3,000 more |
| The same, also while renewals wait (`d66c1e7`) | 21,040 and 21,120 keys after a week |

The estimate is the best period and expires, because a false refusal blocks a healthy node. It is not persisted.

## Costs

At 40,000 keys/s on 60,000 peers, the p99 from provide to findable rose from 6.3 to 6.7 min. The first 1,000 keys on 200 peers take
445 dials instead of 398, because the window starts at 128 keys. Delivering 1 million keys to 500 servers took 24.2 s against
24.1 s after steps 1 and 2, in six pairs of runs.

## Commits of the published runs

In [the earlier runs](fleet.md), the churn rates were measured at `386e17f`, and the other runs [later](repair-priority.md#commits-of-the-published-runs).
`sweep` on sockets predates the window. The p99 of `latency-idle` read 1.6 s before the window and 2.7 s
after it; three shorter pairs of runs gave 1.5 to 1.9 s before and 1.4 to 1.8 s after, so the cause was not found.
