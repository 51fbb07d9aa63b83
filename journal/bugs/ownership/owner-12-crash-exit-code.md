# OWNER-12: the unit did not restart a crashed daemon

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A fatal error of the Go runtime exits with 2, which the unit excepts from restarts.

**Cause.** An invalid setting has the same exit code.

**Fix.** The unit sets `GOTRACEBACK=crash`, so a crash ends with SIGABRT, and `LimitCORE=0`, because a core file would hold the private key.

**Cost.** Installed units must be replaced.

**Test.** `TestUnitRestartsAfterCrashOfTheRuntime`. systemd itself was not run.
