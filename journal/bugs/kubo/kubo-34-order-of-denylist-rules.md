# KUBO-34: an allow rule overrode a later rule, or another file at random

**Found by** an independent tester (a model) of the plugin.

**Symptom.** After an editor had added `/ipfs/X` below `!/ipfs/X`, each sync removed X and each import announced it. With the two rules in two files, six syncs saved 70 to 81 of 100 such keys, each time others.

**Cause.** [KUBO-29](kubo-29-denylist-only-in-listings.md) let an allow rule that Kubo had loaded win as long as its file had it anywhere. And nopfs asks the files in the order of a Go map.

**Fix.** Each file is asked by itself, and a CID is withheld if any blocks it. A loaded allow rule overrides the last read only if it follows the blocking rule in the same file.
An order among the files was rejected: the denylist specification prefers the last file, nopfs documents the first, and Kubo served 21 of 30 such CIDs.

**Cost.** An exception must be in the file of the rule that it overrides.

**Tests.** `TestRuleThatFollowsAnAllowRuleBlocksLaterProvides`, `TestAllowRuleOfAnotherFileDoesNotOverrideABlockingRule`.
