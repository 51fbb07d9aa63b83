# KUBO-29: provides ignored the rules that Kubo had not loaded

**Found by** an independent tester (a model) of the adapter and the plugin.

**Symptom.** After a sync had applied a new or replaced denylist, `provide once` or an import announced its CIDs again. So did an import right after the start, with a list of 500,000 rules.

**Cause.** Only a listing read the files. A provide asked Kubo's blocker, which loads in the background, and never loads a new or replaced file.

**Fix.** The plugin reads the files before it starts the announcer, and keeps the rules of the last read for all provides.

**Failed attempt.** At first those rules also overrode an allow rule that was appended later, as an independent tester (a model) showed. One that Kubo has loaded
now wins for provides, as long as its file has it, which a further tester (a model) found missing (`TestAllowRuleThatKuboHasLoadedOverridesAnEarlierSnapshot`). Reading the files again for a provide was rejected, because it could meet a rewrite.

**Cost.** A change to a file that Kubo does not follow applies from the next sync. The start waits for that read, and the rules stay in memory twice, as they were during a sync.

**Test.** `TestDenylistOfTheLastListingAppliesToLaterProvides`, `TestDenylistAppliesBeforeKuboHasLoadedIt`.
