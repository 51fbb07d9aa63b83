# Telling a complete key list from a truncated one

## Problem

`sync` removes every key that its input lacks, and saved keys cannot be replaced. The usual input is
`ipfs refs local | keysweep sync`. A producer that writes line by line and then fails ends its output between two lines,
and that list is well formed.

## Options

These were compared by reasoning and tests; nothing here needed a measurement.

| Option | Detects | Verdict |
|---|---|---|
| Require a final newline | An end inside a line | Rejected. A truncated CID never parses (tested at every length), so it detects almost nothing more, and it refuses files from editors that omit the newline |
| Require a count or an end marker | Everything | Rejected. No existing producer writes one |
| Refuse empty input | A producer that fails at once | Kept; `--allow-empty` |
| Refuse input with less than half of the saved keys | An early failure | Kept; `--allow-shrink`. It applies only if over 1,000 keys are missing, so that small sets can be replaced freely |
| One `--force` for all checks | | Rejected. A cron job that needs one exception would lose the others |

The guard first counted input lines. 5,000 of 50,000 saved keys, each listed 12 times, then removed the other 45,000. It now judges the
removals of the sync's plan, in the keystore, which is why a sync reads all of its input before it changes anything.

A producer that fails in the second half of its list is still undetected. The manual therefore shows `> file &&` rather
than a pipe.

## Our own streams

- The client sends a chunked body and aborts it on any input error, so the node sees a read error, never an end.
- `GET /v1/keys` aborts its response on an error. That is lost in `curl | keysweep sync` and through an HTTP/1.0 proxy, so
  the node and `keysweep keys` also write a last line that is not a key.
- The first version had a race, noticed while writing the interrupt test. Ctrl-C reaches the producer and `sync` together,
  and the end of file could complete the request before the signal cancelled it. `sync` now waits 200 ms between the end of
  its input and the end of the request.
