# KB40: peers that discard or expire records break P2 (open)

**Found by** the [promise check](../../design/promise-check.md).

| Case | Result | Verdict |
|---|---|---|
| Peers expire records after 6 h, not 48 | In `virtual/early-expiry`, 0.5% of the checks fail, in five dips of 12 to 24 min. P6 and the floor hold | No fix is possible for the first dip: the protocol does not tell a TTL, so the node learns of it only from a lost record |
| 45% of the peers discard records, at 5% hourly churn | 5 to 7% of the checks fail. Without churn none does, also at 55% | Open, and no fix was tried. The likely cause is the limit of 32 holders, which then leaves no spare ones |

The region of peers that never read was not run again.

**Tests.** The expected failures `open/early-expiry-dip` and `open/many-discarding-peers`.
