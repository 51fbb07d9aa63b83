# PLAN-21: an unresolved bootstrap name disabled the saved private peers

**Found by** an independent tester (a model) of the announcer.

**Symptom.** After a restart while the only bootstrap name did not resolve, the node dialled none of its 60 saved peers on loopback. Stats said offline.

**Cause.** Private addresses are dialled only once a bootstrap address has resolved to one, and that permission was not saved.

**Fix.** The ledger saves the kinds of address to which each bootstrap name resolved. After a restart they apply to the names that are still configured, until such a name resolves again.
A move to the public network therefore withdraws the permission.

**Cost.** One optional field in the ledger's header. A ledger of 8a274e8 lacks it, so the name must resolve once after the upgrade.

**Tests.** `TestSavedPeersAreDialledWhileTheBootstrapNameDoesNotResolve`, `TestSavedScopeLastsUntilItsBootstrapNameIsRemovedOrResolves`.
