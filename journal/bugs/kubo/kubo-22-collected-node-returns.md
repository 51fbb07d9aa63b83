# KUBO-22: a temporary file and `repo gc` made a sync remove unchanged MFS files

**Found by** an independent tester (a model) of the adapter and the plugin.

**Symptom.** A file was written, the repository collected and the file removed, all during one sync. 506 of 506 keys of an unchanged directory were gone.

**Cause.** [KUBO-1](kubo-1-gc-during-sync.md) walks the current roots again, but skips visited nodes. The removal gave the collected directory and the root their old CIDs, and both counted as visited.

**Fix.** Each pass first looks up the blocks that earlier ones skipped, and walks those that are back. The passes end when one skips no new block, or runs beside no deletion.

**Failed attempt.** At first each block that came back required a further pass. An independent tester (a model) showed that a download into MFS then failed every sync.

**Cost.** The missing nodes are kept in memory, and looked up once in each pass.

**Test.** `TestListingRetriesMFSNodeThatReturnsUnderAVisitedRoot`, `TestListingEndsDuringDownloadIntoMFS`.
