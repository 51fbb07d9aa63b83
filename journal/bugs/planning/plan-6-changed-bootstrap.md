# PLAN-6: a changed `--bootstrap` merged two networks

**Found by** an independent tester (a model) of the announcer.

**Symptom.** After a restart with the bootstrap peer of another network, all keys were unfindable there at a coverage of 1.

**Cause.** The saved peers stayed live, so each key went to the 21 closest of both networks.

**Fix.** The ledger saves the bootstrap IDs. If no current one is among those or the peers in use, a saved peer is used only once a reply names it.
Dropping the ledger instead would resend every record when an operator only replaces a bootstrap peer.

**Cost.** One discovery after such a change, and the node is offline until a new bootstrap peer answers. The ledger has three new optional fields. See also [PLAN-34](plan-34-failed-bootstrap-change-disables-peers.md).

**Limit.** A change is not detected in the same restart as the upgrade, by way of a list with both networks, or if `BootstrapFunc` returns no peer at the start.

**Tests.** `TestNewBootstrapPeersDecideWhichSavedPeersAreUsed`; for the cost `TestReplacedBootstrapPeerOfTheSameNetworkCausesNoResend`.
