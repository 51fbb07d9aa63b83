# KB45: one peer counted 3 connections from one node

**Found by** the [scaling runs](../../design/scaling.md), on an earlier planner.

**Evidence.** That run was not repeated. The pool holds one connection for each peer, and dials again only once that is closed. The peer's figure counts a connection
from its handshake until the peer's process notices the close. A close is one RST, and the same run lost enough of them to show 596 connections at a cap of 512.
Each redial after a lost RST adds one to the peer's count.

**Verdict.** No defect was shown. Lost RSTs are the likely cause, but were not confirmed for that peer. `TestCapHoldsAtTheSocketLevel` and `TestSecondConnectionOfADialIsClosed` cover the node's side.
