# A stream limit above the number of peers ended the link's measurement (fixed)

**Found by** CI: one run of `virtual/small-network` had a utilization of 12.8 instead of 7.5, a quarter of its checks unfindable, and took eight times the CPU. 14 other runs passed.

**Cause.** The search doubles the stream limit while the acknowledged rate rises by a fifth. On a link of 17 records/s acknowledgements arrive in bursts, and that rate varied from 14 to 21 between samples
whose bytes were all equal. In 2 of 40 seeds noise took the limit to 32 in the first minutes. The search also doubles a limit that added too few streams. At 64, above the 45 peers, no work ever waits, so no sample enters the search
again: the limit stays, the link is never measured, and admission accepts every key.

The failing run left no log. With the limit forced to 64, a run had no observation of the link in 32 h, passed a utilization of 0.8, and slowed down as the failing one had.

**Fix.** A sample in which most peers had long chunks, and no work waited, starts a trial with half of the streams. With the forced limit the link is then known after 10 minutes.
A trial that is much faster than its baseline restarts the search, because the baseline is outdated.

| Other option | Why not |
|---|---|
| Compare the bytes sent, which have no such noise | Socket buffers inflate them on real sockets, and a limit that was right before the link slowed would still stay |
| Cap the limit at three quarters of the peers | Loses a quarter of the rate where the peers are the limit |
| Halve every limit that work does not reach | A large network that is bound by its dials would run half of the time with too few streams |

**Test.** `TestLinkIsMeasuredAfterTheStreamLimitHasExceededThePeerCount`.

**Remains.** With 8 peers or fewer no work waits for the first limit either, so such a network does not measure an undeclared link.
