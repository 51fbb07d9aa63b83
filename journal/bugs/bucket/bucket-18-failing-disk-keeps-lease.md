# BUCKET-18: an owner with a failing disk kept the lease

**Found by** an independent tester (a model) of the operator's tools. With `EIO` from every fsync, 15 of 15 take-downs failed in 10 leases beside a healthy standby.

**Cause.** A failed append ended the ownership, but a failure to start a log segment did not, and the periodic write of the position ignored its errors.

**Fix.** That write ends the ownership if it fails for any reason other than a full disk, on which removes continue.

**Cost.** A node without a standby stops announcing while its disk fails.

**Test.** `TestOwnerWithFailingDiskGivesUpLease` in `internal/replica`, which fails at 8a274e8.
