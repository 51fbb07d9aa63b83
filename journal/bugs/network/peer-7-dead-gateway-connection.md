# PEER-7: Bitswap reused a dead HTTP/2 connection

**Found by.** An independent tester (a model) of the lookup peer and of retrieval.

**Symptom.** After the packets of one connection to the gateway were dropped, the node served no block for the 200 s observed.

**Cause.** A request's timeout resets only its stream. Later requests reused the connection, which therefore never became idle.

**Fix.** The client pings a connection after 10 s of silence, and closes it after 10 s more.

**Cost.** Up to three pings before an idle connection closes.

**Test.** `TestDroppedHTTP2ConnectionIsReplaced` in internal/gateway, which failed without the fix.
