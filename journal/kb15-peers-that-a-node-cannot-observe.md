# KB15: peers whose records a node cannot observe

**Found by** the developers (models), who listed it as a limit.

**Symptom.** `verify` reports a key as not findable if its holders run rust-libp2p. On a host with one IP family, the coverage is 1 with 10 holders among the 20 closest peers.

**Cause.** A rust-libp2p peer omits the asker from the providers in its reply. A peer of the other IP family fails every dial, and so is not among the node's closest peers.

**Open.** In both cases the node gets the same results in two networks whose true answers differ, so no rule on those results is right in both:

- A peer that hides a record from its provider answers it exactly as one that discarded the record. Counting such peers from the ledger or by their agent version would make `verify` pass where records are lost.
  A query under a second identity would tell. It needs a second host within the same connection cap and dial rate, which was not built.
  In the library and the plugin the caller owns the host, and a second one would bypass its gater, swarm key and transports, such as a proxy.
- A dial without a route fails on the node's own host, whether the peer is live or has left. Counting all such peers as live non-holders would understate the coverage, also for every client of the node's own family.
  `network.unroutable_peers` has their number.

**Test.** The expected failures `TestVerifyCountsPeerThatHidesRecordFromItsProvider` and `TestCoverageCountsPeersOfAMissingIPFamily`.
