# PLAN-21: an unresolved bootstrap name disables the saved private peers (open)

**Found by** an independent tester (a model) of the announcer.

**Symptom.** After a restart while the only bootstrap name did not resolve, the node dialled none of its 60 saved peers on loopback. Stats said offline.

**Cause.** Private addresses are dialled only once a bootstrap address has resolved to one, and that permission is not saved.

**Why it is open.** The permission would have to be saved together with the bootstrap list that granted it, so that a move to the public network withdraws it. That was not built.

**Test.** `TestSavedPeersAreDialledWhileTheBootstrapNameDoesNotResolve`, an expected failure.
