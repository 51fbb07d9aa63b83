# KB14: stats named a refusal that would not happen

**Found by** a model that read the admission code.

**Symptom and cause.** `GetRefusal` tested the backlog without the condition of `Reserve` that the calls exceeded the rate. After an outage, `binding_limit` named the resource of a refusal that no call would get.

**Fix.** Both use `checkLoad`. Such a backlog still makes `keeping_up` false, and `binding_limit` names what the transfers wait for.

**Cost.** None.

**Test.** `TestBacklogThatTheRateCouldHaveDrainedIsReportedAndRefusesNoCall`, which had asserted the difference.
