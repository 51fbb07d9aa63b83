# KB46: frequent priority calls were no faster than others

**Found by** the [promise check](../../design/promise-check.md).

**Symptom.** With 100 calls an hour, 16 connections and no backlog, the p99 to findable is 476 s, marked or not.

**Cause.** Priority overtakes a backlog, but the dials that new keys cause to one peer are paced, up to 9 minutes.

**Fix.** A marked key waits at most a minute after its peer's last visit. Without any pacing each call would cost up to 21 dials, which P4 forbids.
The keys of small calls, which nobody has marked, keep the 9 minutes.

**Test.** `virtual/frequent-priority-calls`.
