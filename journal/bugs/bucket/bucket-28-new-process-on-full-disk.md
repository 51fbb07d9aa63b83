# BUCKET-28: a new process on a full disk never took the lease

**Found by** the developer (a model) of [BUCKET-22](bucket-22-full-owner-loses-lease.md), as a limit of that fix.

**Symptom.** After a restart on a full disk, or the failure of the owner beside a full standby, no node announced or took a take-down until space was freed.

**Cause.** A new process must record its term, and could only by creating a file. Each failed write also restarted its reading of the log, so it never saw the lease lapse.

**Fix.** The term and the mark of a standby are written through [spare files](bucket-26-full-owner-cannot-detach.md). A full standby keeps what it has read in memory and goes on reading.
It claims once the lease has been free for another lease, so that a node with space comes first. Only then does it put the commits that it lacks into a spare segment.
Its entries then say that its disk is full, and a standby with space takes the lease. Otherwise one slow restart of the owner would have stopped all provides.

**Failed attempt.** With only the checkpoint's spare, a former standby on ext4 claimed, could not clear its mark, and released the lease again.
And each claim took a new spare segment, so an independent tester (a model) left a pair of full nodes without an owner at its ninth failover. The commits now continue the spare in use.

**Rejected on paper.** Continuing the previous process's term needs no write, but two copies of one disk could then write different commits under one term.

**Limit.** A node that lacks more commits than a spare segment holds, 3.5 MiB, or that needs a snapshot, still waits for space.

**Cost.** 4 KiB on a standby, and one field in the log's entries, which earlier builds ignore. The handover to a node with space takes one lease.

**Tests.** `TestNewProcessOnFullDiskTakesLease`, `TestStandbyWithFullDiskLeavesLeaseToAnother`, `TestOwnerThatClaimedOnFullDiskYieldsToStandbyWithSpace`, `TestFullPairFailsOverMoreOftenThanItHasSpareSegments`, `TestMarkOfStandbyCanBeClearedOnFullDisk`.
