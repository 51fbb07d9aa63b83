# KB43: three unexplained results of the earlier planner (never run again)

**Found by** runs of `fleet-small` and `real-time`.

**Symptom.** A backlog of 150 million records never cleared. Recovery from a pause took 13.2 h. After a mass departure, 70% of a burst had no holder at 7 minutes.

**Cause.** Not traced, and that planner has been replaced. Neither scenario has run on the current one: they need many machines.

**Tests.** `reduced/fleet-node`, `reduced/real-time` and `virtual/pause` are smaller cases that must pass.
