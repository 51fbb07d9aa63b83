# `cluster-faults` failed in some runs

Four runs on six cores that other work saturated, at a load average of about 100 on 32. The last two ran at the same time.

| Members | Longest hold of the planner's mutex, s | Expired leases | Failed checkpoints after a change of addresses | Violations of P2 | Failed keys |
|---|---|---|---|---|---|
| Before the fixes | 1.8 | 46 | 118 | 370 | 40 |
| After | 0.4 | Not counted | Not counted | 0 | 0 |
| Before, with the faster listing | 4.4 | 52 | 204 | 516 | 80 |
| After, seed 2 | 2.3 | 29 | 1 | 0 | 60 |

The other promises held in all four. Only the first was traced in its logs.

**P2.** After the wipe of two members, all four restored shards. Requests to the bucket then took seconds, owners lost their leases of 3 s, and one shard had no working owner for 25 s, which is 100 simulated minutes.
Two defects added to the lack of CPU. They were fixed together, so their shares are unknown:

- Each restore read 64 entries of the log at once, and renewals queued behind those. A member's restores now share 128 reads. An independent check on MinIO had found the same.
- A new owner without `announce-addr` has other addresses, and checkpoints that before its first transfer. Every transfer that had waited for that checkpoint wrote another one to the bucket.

**A wrong guess.** The in-memory bucket visited every object for each listing. That took 1.7 ms at 20,000 objects and now takes 4 µs, but the old members failed without it too.

**Failed keys.** In the last two runs no call had an error, so they belong to dataset calls that the end of the run cancelled. That stream makes one call at a time, and is behind its schedule of
one in 0.27 s. The expectation is unchanged, so the scenario can still fail that way.
