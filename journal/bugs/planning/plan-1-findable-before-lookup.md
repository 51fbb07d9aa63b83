# PLAN-1: findable before the lookup had converged

**Found by** three independent testers (models), of the announcer, the call history and the operator's tools.

**Symptom.** With no fault, `provide --wait` exited with 0 for a call of 100 keys, of which 79 to 88 had under 15 holders among their 20 closest peers, and some none.

**Cause.** Priority keys do not wait for a long queue of candidates, so the peers that the node knows get them first. The key report counted only peers that had answered.

**Fix.** The report uses the coverage's neighbours, which include the candidates that have not failed. A key that is not established also waits for their answers.
The receipt of a chunk that overtook discovery counts only if a neighbour's last reply spans the key.

**Failed attempt.** Counting the candidates passed all three scripts, but not the new test: a key in a subtree for which no peer had been asked has no candidate near it, and read as findable with 0 holders.
The rule for receipts closed that.

**Cost.** No record or dial: only the report changed. `--wait` ends later, by the rest of the lookup; not measured.

**Test.** `TestKeyIsNotFindableBeforeItsLookupConverges`.
