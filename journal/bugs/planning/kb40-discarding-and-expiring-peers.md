# KB40: peers that discard or expire records break P2 (open)

**Found by** the [promise check](../../design/promise-check.md).

| Case | Result | Verdict |
|---|---|---|
| Peers expire records after 6 h, not 48 | In `virtual/early-expiry`, 0.5% of the checks fail, in five dips of 12 to 24 min. P6 and the floor hold | No fix is possible for the first dip: the protocol does not tell a TTL, so the node learns of it only from a lost record |
| 45% of the peers discard records, at 5% hourly churn | 5 to 7% of the checks fail. Without churn none does, also at 55% | Fixed. The limit of 32 holders left no spare ones. A fixed 40 failed on 1 of 6 seeds, and 48 doubles the records where only a few neighbours fail. The limit now follows the share of unreliable peers, and 8 of 8 seeds pass with at least 19 holders |

The region of peers that never read was not run again.

**Tests.** `virtual/many-discarding-peers`, and the expected failure `open/early-expiry-dip`.
