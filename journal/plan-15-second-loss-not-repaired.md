# PLAN-15: a second loss before the first passed audit was not repaired (open)

**Found by** an independent tester (a model) of the capacity.

**Symptom.** After two empty restarts of 23 of 24 servers, 185 of 200 keys stayed unfindable.

**Cause.** A peer that has never shown a record got one resend, because some servers hide a provider's own records.

**Attempt, not merged.** It gets two more if other peers show theirs and under 15 of its neighbours pass their audits. A first version with under 18 sent 4,491 records in `bad_peers.txt`, over its bound of 4,000; this one sends 2,405.

**Why it is open.** The attempt kept the verdicts of 31 written scenarios, but was not run on the generated ones.

**Cost of the attempt.** Where over a quarter of the peers discard or hide records, each gets up to two more resends after each start of the node.

**Expected failure.** `TestSecondLossBeforeAPassedAuditIsRepaired`.
