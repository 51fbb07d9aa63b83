# PLAN-31: a pause of the node was blamed on the peers

**Found by** an independent tester (a model) of the announcer.

**Symptom.** After SIGSTOP for 16 s during the visits for a new key, up to 21 healthy peers counted as failed, and `--wait` succeeded with 0 of the 20 closest peers.

**Cause.** The deadlines of all running visits expired at SIGCONT, and each failure counted against its peer and as churn.

**Fix.** When the engine's timer is over 3 s late, the running visits are outdated, like those of an outage: their failures count for nothing, and they are repeated.
The samples of [PLAN-17](plan-17-short-outage-blames-peers.md) cover a pause that ends before the timer is due.

**Cost.** A peer that really failed during a pause gets one more dial.

**Test.** `TestVisitsThatSpanAPauseBlameNoPeer`.
