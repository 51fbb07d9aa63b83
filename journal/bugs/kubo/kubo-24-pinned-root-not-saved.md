# KUBO-24: under `pinned`, a new root was not saved until the next sync

**Found by** an independent tester (a model) of the adapter and the plugin, as a lead. The test confirmed it.

**Symptom.** After `ipfs add` or `pin add`, the root was unsaved for up to an interval, although the guide exempts only the blocks below it. So was the root of `pin update` under `roots`.

**Cause.** Kubo's pinner passes a new root to the provider only under `roots`, and never for an update. Otherwise Kubo sends it once through its own DHT client.

**Fix.** The plugin's wrapper of the pinner saves the root before the pin returns.

**Cost.** One fsync for each pin.

**Test.** `TestPluginSavesNewRootBeforeThePinReturns`.
