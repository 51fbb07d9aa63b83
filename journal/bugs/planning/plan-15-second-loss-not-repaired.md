# PLAN-15: a second loss before the first passed audit was not repaired

**Found by** an independent tester (a model) of the capacity.

**Symptom.** After two empty restarts of 23 of 24 servers, 185 of 200 keys stayed unfindable.

**Cause.** A peer that has never shown a record got one resend, because some servers hide a provider's own records.

**Fix.** It gets two more if other peers show theirs and under 15 of its neighbours pass their audits. While no peer has shown a record, as in a network of one server,
an audit follows the first resend at once, which tells a loss from hiding.

**Failed attempt.** A threshold of 18 neighbours sent 4,491 records in `bad_peers.txt`, over its bound of 4,000.

**Cost.** Where over a quarter of the peers discard or hide records, each gets up to two more resends after each start of the node. Where all do, each gets one more query.

**Tests.** `TestSecondLossBeforeAPassedAuditIsRepaired` and `TestSecondLossAfterEveryFirstResendIsRepaired`.
