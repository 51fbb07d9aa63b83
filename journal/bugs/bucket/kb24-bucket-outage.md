# KB24: an outage of the bucket stops all calls and announcing

**Found by** the bucket's author (a model), as a documented limit.

**Symptom.** While the bucket is down, no node confirms a call or sends a record.

**Cause.** The bucket holds both the commits and the lease.

**Verdict.** No fix is possible. The owner gets the same timeouts in an outage as in a partition behind which a standby has taken the lease.
In the second case a confirmed call would be lost, and a record could be that of a key which the successor has removed.
Only the operator can tell them apart, and can then [run without the bucket](../../../docs/bucket.md#an-outage-of-the-bucket).

**Tests.** `TestNodeWithoutLeaseSendsNoRecord` requires this behaviour, so there is no expected failure. `TestMinIOOutageRunbook` covers the runbook.
