# PEER-22: a peer that rejected TLS got no large transfer

**Found by.** An independent tester (a model) of the send path. The defect was never released.

**Symptom.** Of 48 peers, 16 offered TLS and rejected the node's certificate. Half of 200,000 keys stayed under 15 holders, while stats showed a coverage of 1.

**Cause.** A transfer of 32,768 records proposes TLS, and only a refused proposal was remembered. A failed handshake erased what the node knew of the peer, so each retry proposed TLS again.
go-libp2p's certificates are valid from an hour before their creation, so a clock that is over an hour off causes this. Noise has no clock.

**Fix.** A proposal marks the peer, and only data over that TLS connection clears the mark: in TLS 1.3 the client learns of a rejection at its first read. A marked peer gets Noise first, and the session redials at once.
The redial goes through the pool, because one inside the host would not count against the dial rate.

**Cost.** A peer whose TLS dial fails for another reason keeps Noise until the node restarts, which costs CPU time only.

**Test.** `TestLargeTransferReachesPeerThatRejectsTLS` in internal/network/wire.
