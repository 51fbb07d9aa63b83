# STORE-20: a manual repair undid allows of which the disk had evidence

**Found by** a lead of unknown origin, which the developer (a model) of the keystore reproduced in three tests.

**Symptom.** After `keysweep repair`, allowed keys were denied again in three cases:

1. The table with the allow was missing from one copy of the denials, and the other copy had it.
2. The log had lost an allow, and still had a later denial and allow of that key.
3. The plugin's log had lost an allow, and its current copy of the denials had it. Only the plugin's own repair let that copy decide ([KB24](../kubo/kb24-damaged-plugin-store.md)).

**Cause.** A deletion applied only to its own row, and the plugin did not recognize a repair that it had not run.

**Fix.** A repair drops each denial for which it can read, in either copy or in the log, the deletion of that denial or of a later one of its key.
The plugin finds `denials-origin` in the keystore that the repair has moved aside. If that matches the copy and `strategy.json`, the copy decides.

**Rejected on paper.** Letting the copy decide whenever stats list damage misses `--accept-loss`, and would end the denials made under an older plugin, which does not update the copy.

**Second attempt.** Once a compaction has dropped the intact copy's deletion, its evidence is the absence of the row. That counts only if the copy is known to be whole, which the repair did not establish, because a missing table has no partition.
The MANIFEST names it. The first build found no missing table, because Pebble does not open such a MANIFEST, even read-only and without its consistency check; the repair now shows it a listing with a name for each nearby file number.
If the MANIFEST names every table in the directory, the log and the checkpoint are intact and no earlier damage is listed, a copy without a missing table or a gap now decides (`TestRepairKeepsAllowOfACompactedCopy`).

**Limit.** Without such evidence the denial stands, which is KB6: if the MANIFEST, the log or the other copy is damaged too, or the operator has deleted the damaged keystore before the plugin's start.

**Cost.** A repair keeps the keys of the deleted denials in memory.

**Tests.** `TestRepairKeepsAllowThatOneCopyHasLost`, `TestRepairKeepsAllowThatFollowsALostOne`, `TestCopyRestoresAllowAfterManualRepair`, `TestManualRepairKeepsDenialsIfAnOlderPluginHasRun`.
