# Bulk commands on several cores

## Problem

With the daemon on 2 cores and the command on a third, `provide` used 1.3 of the daemon's cores and `sync` 1.1. A command sent one batch and waited, and a sync parsed, hashed, sorted and wrote its input on one goroutine.
The limit is about 0.23 µs a key, to decode, hash, sort and write it. The text is decoded twice and encoded once, which adds about 0.15 µs.

## Decisions

| Change | Why | Not chosen |
|---|---|---|
| Three batches in flight | One is parsed while one is looked up and one is committed | Cancelling the others after an error: their outcome would be unknown. The command waits for them, and says if the counted keys are no prefix of the input |
| Small and bulk requests take turns at the committer | A small call would otherwise wait for three bulk commits and not one | Strict priority, which starves a load under steady small calls |
| A sync's reader only copies keys, in blocks, to workers that hash and sort | They were most of its serial time | Idle workers on a channel: a goroutine for each block needs no shutdown while the reader is blocked in its caller's code |
| No fingerprints before a partition's first unlisted key | An unchanged sync wrote and deleted 14 bytes a key | Storing the unlisted keys instead: emptying a node must work on a full disk |
| A table for base32, one allocation for 50 keys, and a short path in `ValidateKey` | They were 20% of a sync's profile and 25% of a listing's | A binary body, which saves about 0.1 µs on each side, but fails against a node that is not upgraded yet |
| A CAR section's CID is parsed in the buffer, and hashed for the count of distinct keys | `dataset sync` spent 3.7 µs a key in the command, and now 1.7 | |

The changes were timed together, and with those of the keystore's core: [the figures](keystore-commands.md). A sync has since got a binary body. The shares above are from profiles.

## What went wrong

- **Skipping fingerprints removed listed keys.** The keys of a lost dataset count as unlisted, but did not start the fingerprints, so the removal pass saw none and took every key of the partition for unlisted.
  The damage test found it before it was merged. The pass now needs the position from which fingerprints exist, and does not run without one.
- The guard against a CAR file without its root looked every key of a text list up in a map of 50,000. That was a fifth of the command's CPU time.
- An atomic store of the progress for each key was 5% of the daemon's.

## What stands in the way

A sync reads as fast as one core of the command decodes and encodes text, and one of the daemon decodes it again. Only the phases after that use further cores, so 8 cores are 19% faster than 2.
The count of distinct keys and a second read of the first 50,000 are a third of what `dataset sync` spends on a large file.
