# KB9: old disks that nothing shows to be old

**Found by** the developers (models), who listed it as a limit.

**Symptom.** An old disk can announce removed keys.

**Cause.** The network has no newer witness, or the node does not reach it.

**Fix.** An old disk without peers waits without a limit. One that starts after its witness has expired yields to [any successor](owner-13-successor-with-lower-version.md).

**Open.** In each case the old disk has the same bytes and gets the same replies as a current disk in another history, so silencing one silences both:

- an expired witness, as after a downtime of over 48 h. Provider records have expired by then too;
- a copy from after the last publication before a crash. Only a publication for each commit would tell, which is what a bucket is;
- a partition of the holders for over 5 minutes, as after a mass departure.

The library and the plugin keep no witness; that was not attempted.

**Cost.** See [KB1](kb1-calls-before-the-witness.md).

**Test.** Expected failures in `TestOldDisksWithoutEvidence`.
