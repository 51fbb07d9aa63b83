# KUBO-8: connections leaked past the cap on a shared host

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** 37 connections were open at a cap of 16, and about 20 after `Close`, while stats said 16.

**Cause.** The swarm keeps every connection whose handshake completes. The pool knew only the one that `DialPeer` returned: not a second one of the same dial, nor one that completed as the dial was cancelled.

**Fix.** After a dial the pool lists the outbound connections opened since its start. It adopts one if the dial failed, and closes the others; it does so again when it closes its own.
The swarm does not report the end of a cancelled dial, so a connection that appears within 1 s of one is adopted too.

**Cost.** A late connection is open without a permit until one is free. A connection that another component dials within that second is taken for the pool's, unless it is tagged, used or made through `Announcer.Host` (KB23).

**Test.** `TestSecondConnectionOfADialIsClosed`, `TestConnectionOfACancelledDialIsCountedAndClosed`.
