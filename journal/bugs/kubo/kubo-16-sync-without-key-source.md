# KUBO-16: an adapter without a key source blocked `Sync`

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** Once per interval, the program's own `Sync` got `ErrSyncInProgress` for a minute.

**Cause.** The periodic sync began, and waited, before it looked for a source.

**Fix.** It looks first.

**Cost.** None.

**Test.** `TestProviderWithoutKeySourceStartsNoSync`.
