# KB8: under overload, an import succeeds with its keys unsaved

**Found by** the plugin's author (a model), as a documented limit.

**Symptom.** The keys wait for a sync. After a restart they were not even counted, and the node said that it kept up, until a sync had failed: a minute
at least, and for as long as a backlog delayed that sync.

**Cause.** The count was in memory. [KUBO-7](kubo-7-unsaved-keys-after-restart.md) restored it only from a failed sync.

**Fix.** The count is written to `keysweep/unsaved-keys` before the refused call returns. The file exists from the start and is overwritten in place, so a full disk does not prevent that.

**Open.** The import still succeeds. boxo's blockstore stores the block first and only logs the provider's error. Failing the write from a wrapper would also
fail downloads and the gateway, which the plugin promises not to do, and would leave the block stored. Saving the key regardless would let an import
overrun the capacity that keeps all other keys findable. The key is not lost: the block is the record from which each retry lists it.

**Second attempt.** A caller that passes `--fast-provide-wait`, or sets `Import.FastProvideWait`, asks for a confirmed announcement, and got one for refused keys. `add`, `dag import`, `pin add` and `pin update` now fail in that mode
if the count of unsaved keys rose while they ran (`TestPluginOverCapacityDoesNotBlockKubo`). `StartProviding` has no context, so the refusal of a concurrent download fails them too, and a sync that resets the count meanwhile can hide one.
For those reasons the default is unchanged: it confirms only that the blocks are stored, which is true.

**Cost.** One small write for each refused call, and an fsync for the first. After a power loss the count may be too low, but not 0.

**Test.** `TestUnsavedKeysAreCountedAcrossRestartsUntilASync`; the expected failure `TestWriteOfBlockWhoseKeyIsRefusedFails`.
