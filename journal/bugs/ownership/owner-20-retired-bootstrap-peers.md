# OWNER-20: retired bootstrap peers kept an upgraded node unverified

**Found by** an independent tester (a model) of the fixes.

**Symptom.** With 2 live peers and 3 retired bootstrap entries, provides got 503 for 310 s after an upgrade.

**Cause.** The quorum of [OWNER-1](owner-1-partial-partition.md) counts the seeds in a small network, and a disk of 8a274e8 has no saved holders.

**Fix.** In such a network the live peers of the peer table stand in for them. A disk with neither still waits 5 minutes.

**Cost.** None.

**Test.** `TestCurrentDiskReachesConclusiveRead/retired_bootstrap_peers_and_no_saved_holders`.
