# KUBO-23: a sync ignored a denylist that was created after the start

**Found by** an independent tester (a model) of the adapter and the plugin, as a lead. The test confirmed it.

**Symptom.** The keys that the new file blocks stayed saved after `routing reprovide`, although the guide says that each sync applies the current files.

**Cause.** A sync read again only the files that Kubo had found at its start.

**Fix.** Each listing searches Kubo's three directories of denylists.

**Cost.** Three directory listings for each sync. Such a file has no effect before a sync; [KUBO-29](kubo-29-denylist-only-in-listings.md) keeps it in effect afterwards.

**Test.** `TestPluginAppliesDenylistThatIsCreatedAfterTheStart`.
