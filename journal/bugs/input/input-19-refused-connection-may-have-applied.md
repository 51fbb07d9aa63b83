# INPUT-19: after a refused connection, `provide` said that the request may have been applied

**Found by.** An independent tester (a model).

**How it showed.** Without a running node, the error ended in "the node may also have applied this request".

**Cause.** Every request without a response counted as one with an unknown outcome, also if its dial had failed.

**Fix.** The remark is left out after a failed dial, unless a failover has interrupted an earlier attempt.

**Cost.** None.

**Test.** `TestRefusedConnectionAppliesNoRequest`.
