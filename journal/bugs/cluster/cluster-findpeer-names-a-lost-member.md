# FindPeer named a lost member

**Found by.** The first test of that part of C8: a stock client resolves the provider, fetches a block, and the member that it reached is killed. In 4 of 14 runs it found no live member within 30 s.

**Cause.** A server keeps one set of addresses for a peer ID, those of the last identify, and keeps them while any connection has that ID. A survivor that was already connected never identified itself again.

**Fix.** When a member leaves the view, the others push their addresses. go-libp2p has no call for that, but pushes after a change of the protocols, so they toggle one. The test then passed 18 of 18 runs.

**Rejected.** Announcing the addresses of all members would also cover the 10 s until the loss is noticed. Each change of the members would then cost a record at every peer.
