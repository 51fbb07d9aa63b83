# KB44: keys that are provided again after a remove and a restart can become unfindable (open)

**Found by** the author (a model) of the repair of restored keys, who recorded it as a limit.

**Symptom.** 200 keys return behind a backlog of 5 h, two hours before their earlier records expire. After a restart since their remove, 182 of them fall to as few as 0 holders, for at least 3.5 h. Without it, none does.

**Cause.** The list of the last 65,536 removed keys is only in memory, so the keys count as new and wait for their turn.

**Fix.** None was tried. The checkpoint would have to hold that list, and larger removes would still exceed it.
The grace after a mass join, a departure or a partition has no fix: the node must first find the new peers.

**Test.** The expected failure `open/restore-after-restart`.
