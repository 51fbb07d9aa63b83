# KUBO-20: a sync that waited for a backlog delayed all later removals

**Found by** an independent tester (a model) of the adapter and the plugin.

**Symptom.** After a large import at a low bandwidth, `routing reprovide` removed neither an unpinned nor a denylisted key within 90 s.

**Cause.** Syncs run one at a time, and the running one waited to add its keys.

**Fix.** A sync that has been adding for a second is cancelled when another is requested, and after an interval in any case. What it has saved stays saved.
The requests of cancelled syncs get the outcome of the one that ends. A failed listing is reported at once, because its sync may never end.

**Failed attempt.** That sufficed only for the plugin, whose syncs remove first. An independent tester (a model) showed the library's next sync waiting again before its removals.
`Announcer.Sync` now removes first too (`TestSyncRemovesBeforeItWaitsForTheBacklog`), and since [CALL-23](../api/call-23-sync-over-capacity.md) also over capacity. One that fails may therefore have made its removals.

**Cost.** One more listing for each such request, and a call of `Stats` every second during a sync. `routing reprovide` still returns only when all keys are saved.

**Test.** `TestSyncThatWaitsForBacklogDelaysNoLaterSync`, `TestFailedListingIsReportedWhileItsSyncStillRuns`.
