# KUBO-21: some deletions left no marker, and their blocks were announced

**Found by** an independent tester (a model) of the adapter and the plugin.

**Symptom.** 100 of 100 deleted blocks were announced after `repo verify --drop`, `filestore verify --remove-bad-blocks`, or a `repo gc` while a setting disabled the plugin.

**Cause.** [KUBO-4](kubo-4-deleted-blocks-announced.md) observes the node's blockstore. The two commands delete below it, and a disabled plugin observed nothing. Nor does stock Kubo.

**Fix.** Both commands write the marker, and in a daemon end by removing the keys of absent blocks. `keysweep-notice` writes it for a disabled plugin. Each start looks
up 1,000 random saved keys, and waits for a sync if a block is absent. A listing asks the datastore for a block's presence, because Kubo's cache does not learn of these deletions.

**Failed attempts.** An independent tester (a model) found two defects in the first fix. An interrupted `repo verify` cancelled the removal too; it now runs on the node's context.
And a link to a long inline CID failed every listing, because flatfs refuses so long a name; keys that are never saved are no longer looked up (`TestListingSkipsLongInlineBlock`).

**Second fix.** In flatfs, Kubo's default, a deletion changes the modification time of its shard's directory. Every node of the plugin, also an offline command's, writes a digest of these times
when it stops, and the next one writes the marker if they differ (`TestStartNoticesABlockThatAnotherProgramHasDeleted`). That costs about 1,000 `stat` calls at each
start and stop, and a start with a sync after stock Kubo has only added blocks. At first every node deleted the digest as it was built, so a failed start or an interrupted
offline command lost it, as an independent tester (a model) showed. Only a started announcer does now.

**Third fix.** A running node updates the modification time of a file once a second, which dates a crash. A start without a digest writes the marker if a shard changed over 3 s after that time
(`TestStartNoticesABlockThatAnotherProgramHasDeletedAfterACrash`). A node whose heartbeat stalled for that long before its crash starts with a needless sync.
Taking a replaced `repo.lock` or datastore manifest as the sign was rejected: `ipfs config` replaces them too, so a container's entry script would cost every restart a sync.

**Open.** Within 3 s of a crash of the plugin, or with another datastore, stock Kubo's deletion leaves no such trace, so the sample can miss a few blocks of a large repository, which are then announced until the first sync.
Looking up every key would close that, but would keep a node with 100 million blocks silent for as many reads after every restart.

**Cost.** 1,000 lookups at each start, and one for every saved key after either command.

**Test.** `TestPluginObservesEveryKindOfDeletion`, `TestPluginAnnouncesNoBlockThatWasDeletedWithoutIt`; the expected failure `TestStartFindsOneDeletedBlockInALargeRepository`.
