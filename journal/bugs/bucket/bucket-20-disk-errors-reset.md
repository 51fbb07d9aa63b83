# BUCKET-20: a failed log write never showed in the metrics

**Found by** an independent tester (a model) of the operator's tools. After three failed writes, `keysweep_disk_errors_total` was 0 in all 18 scrapes.

**Cause.** The error ends the ownership, each ownership has its own counter, and a standby did not export it.

**Fix.** The daemon adds up the counts of its ownerships, and exports the sum in every role. This has no cost.

**Test.** `TestDiskErrorCountOutlivesOwnership` in `internal/daemon`.
