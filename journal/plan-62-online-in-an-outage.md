# PLAN-62: stats said online for over a grace into an outage (not reproduced)

**Found by** an independent checker of recorded histories, in 5 samples at an interval of 66 s, whose grace is 6 s.

**Attempt.** The same checker ran for 130 s with 50 peers, two nodes with caps of 256 and 48, and no fault but cuts that drop all packets.
Each of the 14 cuts of over a second read as offline after 1.5 to 3.8 s, and none of 44 checks failed. The original run's other faults were left out.

**Cause.** Unknown. The detection takes a few answer timeouts, which grow with the measured latency, so a starved machine can exceed so short a grace.

**Fix and test.** None.
