# KUBO-5: over capacity, syncs removed nothing

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** 52 unpinned or denylisted keys stayed saved and were sent to a new server.

**Cause.** A sync added first, and ended at the refusal.

**Fix.** The plugin's syncs remove first.

**Cost.** A sync that fails may have made its removals.

**Test.** `TestAnnouncingWaitsForTheRemovalsOfASyncOverCapacity`.
