# CALL-22: a sync that had waited for the backlog left `keeping_up` false

- **Found by** a model that read the admission code. It was not shown on the real programs.
- **Symptom.** For a quarter of the grace after the backlog had drained, stats named a refusal, although no call had failed.
- **Cause.** A sync or a dataset write polls the admission while it waits, and each poll was stored as a refused call.
- **Fix.** Such a request stores only a refusal that fails it. The backlog itself is reported while it lasts.
- **Cost.** None.
- **Test.** `TestWaitForTheBacklogIsNotReportedOnceItEnds`.
