# Limits of the HTTP API

## Problem

Three ways for clients to exhaust the daemon were reported on the first version. 4,200 unfinished requests without the token took every
descriptor. Eight slow uploads held all permits of their size tier, so large removes got 429. 200 unread samples held 1.5 GiB.

## Connections

| Option | Result |
|---|---|
| Stop accepting at a cap | Not built. It saves the descriptors, but clients without the token then own the API |
| A cap per IP address | Not built. Behind a proxy or on loopback every client has the same address |
| At the cap, close the oldest connection that has not shown the token (kept) | With `ulimit -n` 4096 and 4,200 unfinished requests, the daemon had 541 descriptors and a remove took 0.1 s (measured, one run) |

A connection is anonymous until its header is read. So anonymous ones are evicted only while they fill over a quarter of the cap;
otherwise a burst of honest clients would evict each other.

## Uploads

Tiers charged a request of 10,001 keys an eighth of the node's permits. The first idea was to keep them and abort a slow holder whenever
another request waits. On paper that livelocks: nine honest clients on slow links abort each other for ever. One budget in keys charges
what a request really holds, so eight slow uploads of 12,000 keys take under a tenth of it. Aborting remains for when that memory is gone.
The oldest request may exceed the budget, or partial requests would wait for each other.

## Responses

Every write has a deadline, and routes with large responses have a concurrency limit. With 200 unread samples of 100,000 keys, RSS rose from
112 to 343 MiB and stayed there for the 70 s observed (measured, one run). The listing gets an hour instead of 30 s,
because `keysweep keys | keysweep verify -` stops reading for minutes.
