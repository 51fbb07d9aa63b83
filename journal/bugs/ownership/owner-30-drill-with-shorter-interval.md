# OWNER-30: a drill with a shorter interval silenced the running node

**Found by** a developer (a model), while reading the code for [OWNER-10](owner-10-drill-silences-owner.md).

**Symptom.** A backup ran with `--interval 22s` beside its owner at the default interval. Its first `resume` succeeded without `--take-over`.

**Cause.** The drill watched the witness for its own four heartbeats, 3 s, and the owner publishes every 10 s.

**Fix.** The witness tells how long its publisher can be silent, and a reader waits for the longer of the two periods. All 5 calls were then refused.

**Cost.** About 22 bytes in the witness. Older releases ignore the field, and a reader uses its own period for their witnesses.

**Test.** `TestDrillWithShorterIntervalHearsOwner`.
