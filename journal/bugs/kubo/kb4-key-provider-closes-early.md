# KB4: a key provider's channel that closed early counted as a complete listing

**Found by** the adapter's author (a model), as a limit of boxo's `KeyChanFunc`.

**Symptom.** After a read error, or when the datastore closed first, a sync removed every key that the channel had not delivered.

**Cause.** `KeyChanFunc` has no way to report an error after it has returned. boxo's `AllKeysChan` logs the error and closes the channel.

**Fix.** Each listing calls the key provider twice, and a key is removed only if both calls omit it. That covers a transient fault, and one
that lasts and so fails the start of the second call.

**Open.** A fault that truncates both calls, such as a bad sector. The adapter then gets the same calls and values as from a store whose other
blocks were deleted, for which it must remove the keys, so no rule can serve both. A size guard passes a small loss and refuses a large
deletion. Never removing would break every program that follows the released guide. `SetKeySource` can report the error.

**Cost.** Twice the listing and twice the sort for each sync with `SetKeyProvider`. Not measured. The Kubo plugin does not use it.

**Test.** `TestKeyProviderThatClosesEarlyOnceRemovesNothing`, `TestDatastoreThatClosesDuringListingRemovesNothing`; the expected failure `TestKeyProviderThatClosesEarlyRemovesNothing`.
