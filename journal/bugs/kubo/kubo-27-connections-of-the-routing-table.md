# KUBO-27: Kubo's DHT kept keysweep's connections open past the cap

**Found by** an independent tester (a model), who counted 50 to 83 sockets at a cap of 8 without separating Kubo's own.

**Symptom.** An instrumented build marked the connections that the pool had opened. With 200 servers, after `swarm disconnect` and an import of 600 blocks,
39 of them were open at once and 31 stayed, while stats said 8. Kubo's own were 70 to 130 after its start, with or without an import.

**Cause.** The pool leaves a connection open if the peer is protected. It ignored a routing table's tag, but the DHT *protects* the 40 peers of its first two buckets.
A Kademlia stream whose protocol was not set yet counted as an application's too.

**Fix.** That protection alone no longer exempts a connection. Only the result of `Unprotect` tells whether there is a second one, so the pool removes it and restores it at once.
A close waits up to 500 ms for a new stream's protocol.

**Failed attempt.** With only that, Kubo's DHT redialled 38 peers within 170 ms of the pool's close, because it queries each new server before it adds it to the routing table.
The close now waits for that too, within the same 500 ms. One peer was then redialled.

**What remains.** A connection on which another protocol has a stream is the host's, as before. AutoNAT took 0 to 11 in a run.

**Cost.** Such a wait holds a permit. Kubo's DHT redials its protected peers when it needs them. If it drops a peer between `Unprotect` and `Protect`, that peer stays protected.

**Test.** `TestProtectionByARoutingTableDoesNotExemptAConnectionFromTheCap`, `TestCloseWaitsForTheNewStreamOfAnotherComponent`.
