# KB65: the first `Stats` call showed a busy node as offline

**Found by** `TestHostWithOneIPFamilyAnnouncesToTheServersThatItReaches`, in 1 of 4 runs under `-race` and load.

**Cause.** `GetReport` waited 100 ms for the planner and then returned the previous report. Before the first one that is the zero value, which says offline.
With that timeout put back and traced, 1 of 8 runs under `-race` at a load average of 21 failed, and it was the only run in which the timeout expired.

**Fix.** The first call waits for its report (378e002).

**Cost.** That call can take as long as the planner is busy.

**Test.** `TestFirstReportIsAwaitedWhileThePlannerIsBusy`.
