# Memory of concurrent provide requests

## Problem

A provide with a bad line saves nothing, so the whole request is in memory before the write. One request should take at
least a million keys, the node should stay within 1 GiB however many arrive, and a small request should not queue behind
large ones.

## Options

| Option | Verdict |
|---|---|
| One semaphore weighted by `Content-Length` | Not built. A chunked upload has no length and would have to reserve the maximum, and the FIFO queue blocks small requests |
| One byte budget, acquired while reading | Not built. Requests that each hold a part deadlock or fail together |
| Tiers by key count, acquired in ascending order | Kept. It needs no length and cannot deadlock, and a small request competes only for the widest tier |

## Choosing the limits

Measured peak RSS of `keysweep serve` with no live peer, one run each on a shared 8-core machine. Every client posts the same
file of random CIDv1s at the same time with `curl -X POST -T`.

| Version | 32 requests of 1 million keys | 16 requests of 2 million keys |
|---|---|---|
| Two requests above 100,000 keys, one above 1 million | 989 MiB | 1,320 MiB (64 requests: 1,246 MiB) |
| One request above 250,000 keys | 727 MiB | 1,229 MiB |
| And the key slice doubles when it grows | 693 MiB | 1,101 MiB |

200 requests of 100,000 keys peaked at 442 MiB. During the first version's runs, stats, metrics and healthz answered within
6 ms and a six-key provide within 11 ms (one sample a run).

Wrong guess: that a key costs the 72 bytes that the handler holds, which would have allowed 2 million a request. The
announcer and the keystore each add slices of their own, and the garbage collector doubles the sum. `append` alone was 38% of
the allocated bytes. A limit of 2 million never fitted, so the limit is 1,048,576 keys.
