# KUBO-15: a sync during a rewrite of a denylist announced its CIDs

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** 5 of 5 blocked CIDs were announced.

**Cause.** The file's momentary content replaced the rules that Kubo had loaded.

**Fix.** Both apply.

**Cost.** Twice the rule lookups in a listing. A deleted rule applies until the restart, as in Kubo.

**Test.** `TestDenylistBlocksDuringARewriteAndAfterABlankLine`.
