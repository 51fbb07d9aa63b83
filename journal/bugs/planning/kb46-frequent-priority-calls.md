# KB46: frequent priority calls are no faster than others (open)

**Found by** the [promise check](../../design/promise-check.md).

**Symptom.** With 100 calls an hour, 16 connections and no backlog, the p99 to findable is 476 s, marked or not.

**Cause.** Priority overtakes a backlog, but the dials that new keys cause to one peer are paced, up to 9 minutes. docs/architecture.md says so.

**Fix.** None was tried. Without that pacing each call costs up to 21 dials, which P4 forbids.

**Test.** The expected failure `open/frequent-priority-calls`.
