# PLAN-6: a changed `--bootstrap` merged two networks (open)

**Found by** an independent tester (a model) of the announcer.

**Symptom.** After a restart with the bootstrap peer of another network, all keys were unfindable there at a coverage of 1.

**Cause.** The saved peers stayed live, so each key went to the 21 closest of both networks.

**Attempt, not merged.** The ledger saves the configured bootstrap IDs. If no current one is among those or the saved peers, a saved peer is used only once a reply names it. Dropping the ledger instead would resend every record when an operator only replaces a bootstrap peer.

**Why it is open.** The attempt kept the verdicts of 31 written scenarios, but was not run on the generated ones.

**Cost of the attempt.** One discovery after such a change. The ledger has two new optional fields. A change through `BootstrapFunc`, in the same restart as the upgrade, or by way of a list with both networks is not detected.

**Expected failure.** `TestNewBootstrapPeersDecideWhichSavedPeersAreUsed`.
