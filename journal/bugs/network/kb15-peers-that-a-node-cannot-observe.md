# KB15: peers whose records a node cannot observe

**Found by** the developers (models), who listed it as a limit.

**Symptom.** `verify` reports a key as not findable if its holders run rust-libp2p. On a host with one IP family, the coverage was 1 and `keeping_up` is true with 10 holders among the 20 closest peers.

**Cause.** A rust-libp2p peer omits the asker from the providers in its reply. A peer of the other IP family fails every dial, and so is not among the node's closest peers.

**Open.** In both cases the node gets the same results in two networks whose true answers differ, so no rule on those results is right in both:

- A peer that hides a record from its provider answers it exactly as one that discarded the record. Counting such peers from the ledger or by their agent version would make `verify` pass where records are lost.
  A query under a second identity would tell. It needs a second host within the same connection cap and dial rate, which was not built.
  In the library and the plugin the caller owns the host, and a second one would bypass its gater, swarm key and transports, such as a proxy.
- A dial without a route fails on the node's own host, whether the peer is live or has left. If a key's status counted such peers, `provide --wait` would never succeed on a host that lacks the common IP family.
  `keeping_up` has no `binding_limit` for this cause. `network.unroutable_peers` has their number.

**Fix of the coverage.** It is a lower bound, so it now counts a peer without a route as live while replies have named it within a grace.

**Cost.** The coverage is too low for clients of the node's own IP family, and for a grace after such a peer has left.

**Tests.** `TestCoverageCountsPeersOfAMissingIPFamily`, and the expected failures `TestVerifyCountsPeerThatHidesRecordFromItsProvider` and `TestKeepingUpCountsPeersOfAMissingIPFamily`.

**Also open.** An independent tester (a model) had a third of 40 peers hide records from their provider. The coverage was near 0 while every key was findable. That case has no test.
