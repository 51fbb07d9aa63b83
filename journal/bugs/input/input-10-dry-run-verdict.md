# INPUT-10: a dry run succeeded where the real run was refused

**Found by.** An independent tester (a model) of the clients.

**How it showed.** `dataset sync --dry-run` exited with 0, and the real run with 2.

**Cause.** The dry run returned before the guards, and read no file.

**Fix.** It reads the changed files and applies the same guards. `TestDirectorySyncReadsOnlyChangedFiles` had asserted the wrong exit code.

**Cost.** A dry run reads the changed files. It does not predict a refusal for capacity or disk space.

**Test.** `TestShrinkGuardCountsReplacements`, `TestTextInCARFileReplacesNothing`.
