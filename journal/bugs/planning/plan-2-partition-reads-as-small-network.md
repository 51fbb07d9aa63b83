# PLAN-2: a partition read as a small network

**Found by** two independent testers (models), of the call history and the clients.

**Symptom.** A node that reached 1 of 60 peers reported a coverage of 1 and `keeping_up`, and `provide --wait` and `verify` succeeded with one holder.

**Cause.** In a network of under 15 peers a key needs all of them, and the node took the peers that it reached for the network.

**Fix.** The table keeps the peers that each peer's last replies named. If most of a key's neighbours name mostly unreachable peers, and those are at least three quarters of all named peers and more than five,
the key is not findable. Status, coverage and `verify` share that threshold, and `binding_limit` is `offline`. Only the last replies count, so a real mass departure ends the state once routing tables drop the peers.

**Limit.** From one node, a peer that only it cannot reach looks like an undialable routing entry, and networks with 60% of those must reach "findable". A partition that leaves over a quarter of the peers is therefore not detected.

**Options not built.** Counting every unreachable neighbour against the key fails those networks. One count for the whole table lets a few peers that invent others decide the result.

**Cost.** About 200 bytes for each peer that has answered (calculated), and no record or dial. After a departure of over three quarters of the peers, keys read as not findable for as long as replies name those.

**Tests.** `TestPartitionedNodeReportsNoKeyAsFindable`, `TestLookupThatReachesFewOfTheNamedPeersFindsNoKey`; for the other direction `TestKeysAreFindableInSmallAndPartlyUndialableNetworks`.
`TestKeysAreNotFindableInAPartitionFromHalfOfThePeers` is the expected failure of the limit.
