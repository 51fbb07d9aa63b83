# PEER-8: a reloaded connection cap kept Bitswap's old shares

**Found by.** An independent tester (a model) of the lookup peer and of retrieval.

**Symptom.** With an HTTP address announced, a reload from 512 to 16 connections left announcing 1 instead of 12. Two further
testers (models) found it too.

**Cause.** The shares of the gateways and of Bitswap clients were computed once, from the cap at the start.

**Fix.** The host asks for the shares at each change of the cap. The same call resizes the gateway clients, which would otherwise
exceed a lowered cap.

**Cost.** A reload that changes the gateways' share replaces their connections. Requests in progress end on the old ones.

**Test.** `TestBitswapSharesFollowAChangedCap` in internal/daemon, which failed without the fix.
