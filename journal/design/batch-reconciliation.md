# Finding removed keys after a digest mismatch

## Problem

The announcer knows which keys are new to a peer, but keeps no log of removed ones. A renewal after any removal therefore
mismatches. At 300,000 records per peer a stock sweep is 27.3 MB, and the target of 20 times fewer bytes with 1% changed
leaves 1.37 MB, or about 420 bytes to find each of 3,000 removed keys. Memory must not grow with the key count.

## Options that were not built

| Option | Why not |
|---|---|
| A log of removals | It must be kept until every holder has seen it, and does not cover a peer with an old disk. A search is needed anyway. |
| XOR or a sum of key hashes, kept incrementally | It would save the scan, but users choose the keys, and a few hundred chosen keys cancel any 256-bit XOR. |
| An invertible Bloom lookup table | Estimated 70 kB for 3,000 differences. Its memory follows the difference, which is unknown and may be the whole set, so it needs a second mechanism. |
| Symmetric range reconciliation | The peer would hold state between messages and send its own keys. With the announcer driving, the peer is three stateless requests. |

## Options that were measured

The announcer cuts a range into groups of saved keys, compares fingerprints, recurses, and at the end replaces each
differing range. All rows are the same code with another value of `groupSizes`, so there is no separate commit. One peer
with 300,000 records; d keys removed and d added; stream bytes in both directions, the added keys included. Scans are keys
read by the announcer divided by 300,000. The counts are deterministic.

| Group sizes | d = 1 | d = 3,000 | d = 30,000 | Messages, scans at d = 3,000 |
|---|---|---|---|---|
| none: resend everything | 9.60 MB | 9.70 MB | 10.56 MB | 153, 2.0 |
| 8 | 338 kB | 1,190 kB | 6.47 MB | 34, 2.1 |
| 256, 8 | 12.5 kB | 1,170 kB | 6.48 MB | 32, 3.0 |
| 256, 16, 1 | 12.2 kB | 752 kB | 4.12 MB | 37, 3.1 |
| 1024, 64, 4 | 3.6 kB | 848 kB | 4.82 MB | 28, 3.5 |
| **512, 64, 8, 1** | 6.3 kB | 615 kB | 3.71 MB | 29, 3.5 |
| 4096, 256, 16, 1 | 1.4 kB | 751 kB | 4.10 MB | 38, 4.1 |
| 1024, 256, 64, 16, 4, 1 | 3.4 kB | 552 kB | 3.56 MB | 31, 4.6 |

A fan-out of 8 was kept. A fan-out of 4 saves 10% of the bytes for 31% more scanning, and 6.3 kB for one removal is about
the cost of the visit's handshake.

## Related choices

- Fingerprints have 4 bytes because they decide nothing: a full SHA-256 confirms the result. They are salted, or chosen
  keys could make every attempt collide.
- A removed key is deleted from the peer. Leaving it to expire would need a flag per record that excludes it from digests.
- Keys travel in runs that share two header bytes: 32 bytes a key, 2.84 times fewer than stock. A length byte per key
  would be 35 bytes and 2.6 times (computed), close to the target of 2.5.
- The peer speaks first, because the announcer may read keys only after the peer has accepted the stream (P3). The stream
  opens beside the first query, which hides the round trip but gives each probe an unused stream.
- Churn limits the gain. At 5% an hour the ratio is 5.4 instead of 42,900, since new holders need every key.

## A peer whose digest always differs

One such peer got 77% of a node's traffic: each renewal made three reconciliations, failed and was retried. A flag that
demotes the peer to plain updates would not bound a peer that matches on the last attempt. After one reconciliation the client now
sends all keys, which needs no digest and succeeds, so nothing is retried. The worst case is 73 bytes a key (measured with 20,000 keys),
against 91 for stock frames. An honest peer pays 32 bytes a key more, but only if records expire during the reconciliation.
