# OWNER-24: one peer that invents others kept a node unverified

**Found by** `scenarios/ci/faulty-peers`, whose `retry_dial_share` was 0.237 and 0.248 in two traced runs, against a bound of 0.2.

**Symptom.** From the first reply of a peer with false routing, 22 of 22 and 27 of 32 lookups of the witness did not converge. A running node repeated the lookup every heartbeat, with about 40 failed dials each. A restarted one would have confirmed nothing.

**Cause.** The quorum was graded against the 20 closest peers that any reply named, and one reply can invent all 20. The first guess, that only lookups into the partitioned prefix lacked a backoff, explained less than half.

**Fix.** The grade omits the third of the replies that name the most peers that did not answer. The first version did so for any three replies, and a tester (a model) of the fix then made an empty disk a second owner, with two restarted bootstrap peers and one informed one. Only full replies count now, and only after 20 answers. If none of the closest peers answers but most saved holders return a witness, the read becomes conclusive after 5 minutes. At first it did so at once, and the same tester let an old disk through by adding 30 closer peers behind a partition. A second tester did so again, in 7 of 11 runs, because the omitted replies were the true ones. The saved holders therefore make no majority while none of the 20 closest peers of all replies answers. Counting a name only if several replies have it was rejected: behind a large unreachable prefix, each reply names other peers, and the partition would go unnoticed.
A node that has read its witness now redials one missing holder each heartbeat, and repeats the lookup when that answers, or after 1 to 5 minutes. That left 0.191 to 0.205 in three runs, with 85 to 202 failed queries. The lookups of a node that publishes therefore also skip the peers that its peer table has as failed.

**Cost.** A running node can notice the end of a partition one heartbeat later for each missing holder that has departed.

**Test.** `TestCurrentDiskReachesConclusiveRead` (two cases with invented peers), and `TestPartitionOfTheHoldersCausesFewRedials`, which counted 7,245 failed dials in an hour before the fix, `TestOnlyInformedReplyIsNotTakenForAnInvention`, `TestOldDiskWaitsForThePeersWithTheLatestWitness`, `TestFormerHoldersDoNotOutweighOmittedReplies` and `TestOnlyAPublishingNodeSkipsFailedPeers`.
