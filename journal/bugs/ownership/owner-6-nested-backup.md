# OWNER-6: "Replace the machine" ignored the backup

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** On a machine where the service had run once, every command succeeded, under a new peer ID and without the denials.

**Cause.** `cp -a` put the backup inside the existing directory. The restore in "A lost disk" did the same if `mv` failed on a mount point.

**Fix.** Both runbooks move the content of the directory away, and copy with `cp -aT`.

**Cost.** None.

**Test.** `TestReleaseRunbooks/lost_machine`.
