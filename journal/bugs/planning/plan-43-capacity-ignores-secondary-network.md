# PLAN-43: the capacity ignored a secondary network

**Found by** an independent tester (a model), as a lead.

**Symptom.** With two equal networks under one `MaxBandwidth`, `capacity_keys` was that of one, so the node admitted twice the keys that it can sweep.

**Cause.** Admission gave the whole limit to the primary network.

**Fix.** The primary network gets its share of the records of all networks that have live peers.

**Cost.** A node with a bandwidth limit and a LAN DHT admits fewer keys.

**Test.** `TestNetworksShareTheCapacityOfTheBandwidthLimit`.
