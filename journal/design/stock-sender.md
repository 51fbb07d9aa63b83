# The stock sender

## Problem

`ADD_PROVIDER` has no reply, and a peer's only way to refuse one is to reset the stream. The reset looks the same whether
the key is invalid, a rate limit was reached or the peer reads one message per stream. Skipping a good key breaks P2, and
retrying a bad key for ever blocks the keys behind it.

## Windows

A fixed window cannot serve both a peer that handles 60 records/s and one that handles 100,000. The window starts at 128
records, follows the measured speed so that an acknowledgement is due every quarter of the RPC timeout, and is remembered per
peer. A known peer acknowledges 2,000 records with one query.

A token bucket defeats the measurement: it is fast until the bucket is empty. A timeout therefore restarts on a new stream with
a window of one record, and only a second timeout fails the visit. A peer that never reads costs two RPC timeouts.

Latency must not count as time per record. In a model of a peer that answers after 3 s with a timeout of 10 s, each window shrank the next, and 20,000 records took 19,382 queries.
The visit's RTT is now subtracted, up to two thirds of a window's time, and they take under 30. After repeated timeouts the flight grew by one record for each acknowledgement; it now doubles up to 128.
Both were found by reading the code after a [peer machine of the fleet collapsed](fleet.md#a-starved-peer-machine). Neither cures that.

## Telling a rejected key from a rate limit

| Option | Flaw |
|---|---|
| Skip a key after it failed alone n times | A drained rate limit fails every key. |
| Alternate the key with a known good one | The control takes each token as it arrives, so the suspect always fails. |
| Send the control 2 to 4 times, wait as long as that took, then send the suspect; six rounds | Chosen. A bucket that admitted the control has refilled. |

The first two were rejected by reasoning, not built. Each reset divides the flight by four, which both slows the sender and
isolates the key. A verdict costs 12 streams. After three verdicts on one hash function, with none of its keys accepted, the
rest are withheld, so 2,000 rejected keys among 6,000 take fewer than 80 streams once and none later.

Measured in one run of `TestLimitingPeerNeverCausesASkippedKey`, with no key skipped:

| Peer | Keys | Streams | Records accepted |
|---|---|---|---|
| 20 messages per stream | 400 | 43 | 570 |
| Resets 2% of records at random | 400 | 14 | 573 |
| Token bucket, 500/s, burst 100 | 400 | 35 | 524 |

## Wrong guesses

- Resuming from the last acknowledgement seemed enough for a peer that trims connections. With a trim after 1,500 records the
  window grew past that, and no connection reached an acknowledgement. Resetting only the window sent 20,887 records for 5,000
  keys, because it grew back. The flight is now capped at half of what the lost connection delivered.
- A QUIC stream fails before its connection reports that it is closed, so a redial got the dead connection back from the pool.
- The stream was closed after each transfer. A visit with overdue and new keys makes two transfers, and paid a second stream and a
  round trip.

## Known limit

A peer that reads one message per stream gives no acknowledgement except the end of the stream, which may be a reset. If such a
peer also refuses records, the sender cannot tell. Audits are the only check there.
