# KB18: peers learn the address of a restore drill

**Found by** the developers (models), who listed it as a limit.

**Symptom.** The peers that a drill asks for the witness may return its listen address.

**Cause.** The drill connects under the identity, and identify replaces the addresses that a peer has for it.

**Fix.** None; the bug is open. Sending no address while stale was considered and not built: a restarted owner would then have none on its first connections either. Reading the witness through a second host with a throwaway identity would work, but needs a second pool under the same connection cap.

**Cost.** None.

**Test.** `TestPeersDoNotLearnTheAddressOfADrill` is the expected failure.
