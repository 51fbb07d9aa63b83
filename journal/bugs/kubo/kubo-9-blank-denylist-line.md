# KUBO-9: a denylist line with only a space crashed the daemon

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** At the next sync after the file was replaced.

**Cause.** The nopfs parser indexes the first field of such a line.

**Fix.** The plugin drops those lines before it parses its copy. Kubo's own parser still panics on them, as it does without the plugin.

**Cost.** The file is in memory while it is parsed.

**Test.** `TestDenylistBlocksDuringARewriteAndAfterABlankLine`.
