# PLAN-30: `--wait` succeeded in a total outage

**Found by** an independent tester (a model) of the announcer.

**Symptom.** The link of a node among 21 peers failed after 8 had acknowledged a new key. `provide --wait` succeeded, and status said findable with 8 holders.

**Cause.** Only the peers that lacked the key were visited, so only they failed. The holders then passed for a whole small network. 13 failures were too few to suspect an outage, and no other visit was due.

**Fix.** Once the first failures since the last answer could make a key unfindable, those peers count against the keys that they lack until any peer answers.
If none does for a second, the node probes the live peer that answered last. If that fails too, the canaries start.

**Cost.** One probe, and about a second for `--wait`, after each such series that no answer follows. In a network of up to 15 peers one failure is enough.

**Tests.** `TestLastingOutageDuringADeliveryMakesNoKeyFindable`; for the cost `TestFailureAfterTheLastAnswerDelaysANewKeyOnlyBriefly`.
