# The store benchmark panicked on an empty directory

**Found by** a run of the benchmark.

**How it showed.** It panicked if its directory had no keystore.

**Cause.** It counted the records of a daemon that had not started.

**Fix.** A testbed without a daemon has no records. This has no cost.

**Test.** `TestTestbedWithoutDaemonHasNoRecords`.
