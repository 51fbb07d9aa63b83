# BUCKET-29: a full standby opened its keystore every second

**Found by** a lead of unknown origin, which the developer (a model) of replication reproduced in a test.

**Symptom.** A standby without space and without spare segments opened its keystore about 600 times in 10 minutes, and logged up to 1,800 lines.

**Cause.** It closes the keystore to append commits, and tried that at each poll once the lease was free. With over 64 MiB of commits, or a snapshot to restore, it also started again and read them from the bucket again.

**Fix.** After a refusal it closes the keystore only once a temporary file of the commits' size fits. It keeps the commits that it has read. Other attempts that fail for lack of space back off to one in two leases.

**Rejected on paper.** The free space alone misses a quota and a lack of inodes.

**Cost.** A standby that needs a snapshot notices freed space up to 30 s later.

**Test.** `TestFullStandbyWithoutSparesWaitsQuietlyForSpace`.
