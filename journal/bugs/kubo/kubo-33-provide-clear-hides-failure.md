# KUBO-33: `provide clear` succeeded although its sync had failed

**Found by** an independent tester (a model) of the adapter and the plugin.

**Symptom.** It printed "removed 0 items" and exited with 0, and an unpinned key stayed announced.

**Cause.** Kubo's `Clear` returns only a count.

**Fix.** The plugin wraps the command, and returns the error of the last sync.

**Cost.** None.

**Test.** One more assertion in the interop test of an incomplete listing, in `interop/plugin_faults_test.go`.
