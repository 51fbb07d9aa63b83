# PLAN-50: repeated resends never reached the last keys

**Found by** a reviewer (a model) that restored `TestRepeatedResendKeepsTheFloor`, which [PLAN-13](plan-13-resend-stops-renewal.md) had removed. It was shown in virtual time only.

**Symptom.** If each resend came before the previous one was delivered, some keys reached 0 to 9 peers in an interval plus a grace, at intervals of 110 s and 22 h.
During a first announcement, 84% of the keys were never announced.

**Causes.**

1. `ResendAll` backdated every record. The ledger merges entries of similar age, so the records that had just been sent looked as old as the waiting ones, and the renewal began again
   at the lowest position. Its deadline also stayed ahead of that of new keys.
2. The priority lane sends by position too, and resends that fit it did not add up.

**Fix.** While a peer has an overdue renewal, its other records become due and keep their age. Lane resends that exceed half of the node's rate by half a grace,
during one backlog, have the effect of `--all`.

**Failed attempt.** Finishing the positions that were due before the call still left new keys waiting: 0 holders.

**Cost.** On such a peer the rest of a `resend --all` runs at the lowest rank. A flood of small resends sends the records of all keys.

**Tests.** `TestRepeatedResendKeepsTheFloor`, of which three cases fail without the first change and two without the second, and `TestSmallResendsKeepTheirPriorityWithinHalfOfTheRate`.
