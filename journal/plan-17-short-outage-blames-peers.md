# PLAN-17: an outage of 1.3 s was blamed on the peers (open)

**Found by** an independent tester (a model) of the announcer.

**Symptom.** 12 healthy peers counted as failed for 112 s, and `--wait` succeeded with 7 holders.

**Cause.** Failures were undone only after 16 in a row and a round of canaries.

**Attempt, not merged.** After more than five live peers have failed in a row, the next answer makes them candidates, so they count against the key and are visited again.

**Why it is open.** The attempt kept the verdicts of 31 written scenarios, but was not run on the generated ones.

**Cost of the attempt.** One more dial for each peer of such a series. It does not apply where visits are scarce, and the failures still count as churn.

**Expected failure.** `TestOutageThatIsTooShortToConfirmMakesNoKeyFindable`.
