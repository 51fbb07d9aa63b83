# Simulated peers

## Problem

One peer model has to serve four sizes: 5,000 unmodified servers with 105 million records on one machine, 1,000 peers with
1.4 billion records, 60,000 peers in virtual time, and 20,000 peers on 100 machines. It must also measure a node's
connections and dials without trusting the node.

Figures are measured on an 8-core AMD EPYC virtual machine with a load average between 20 and 100, so only alternating runs
compare. Options marked "not built" were rejected on arithmetic.

## One model, two transports

`model` owns state, records, routing answers, behaviours and counters. `sockets` and `memory` only carry traffic. One test
suite runs each behaviour on six backends: memory, memory with batch, stock, stock on QUIC, lightweight and batch. Its first
run found two faults, both on QUIC: failed handshakes were not counted, and a report period under one second hid every connection.

## Records

| Option | Bytes a record | Result |
|---|---|---|
| Exact map for all keys | at least 16 | 461 ns a record, and over 22 GB at 1.4 billion. Used for the sample only. |
| One Bloom filter per time slice | about 1.2 for each copy | Not built. A TTL spans 2.2 sweeps, so each record would have over two copies, and each insert touches several cache lines. |
| 16-bit cell of fingerprint and epoch, linear probing | 2.5 to 4 | Chosen. A renewal rewrites its cell. 0.07% false positives at half load. |

The first version took 204, 234 and 207 ns a record on a 5.6 MB filter. The guess that one peer's filter would stay in cache
during a transfer was wrong: the profile had four fifths of the time in the probe loop. Loading the home cells of
64 hashes before probing any gave 85, 75 and 76 ns in alternating runs (10ecd5d).

## Stock servers

- **Host.** A blank host with one transport and identify starts in 1.1 ms and holds 60 KiB; the server adds 0.6 ms and 41 KiB.
- **Routing table.** Filling 5,000 real tables means about 900,000 peerstore entries. The request hook instead copies the 20
  entries that a query needs from the model, and removes those that the model evicted. The real table is a subset that
  contains the answer, so the server computes the same reply.
- **Write buffer.** The server holds up to 255 records outside its datastore, with no timer. An oracle that read only the
  datastore would miss every record of a small scenario. It reads the datastore first, and asks the server on a miss.
- **Datastore.** Storing a flush together changed 6.8, 7.4 and 9.3 µs a record to 7.3, 5.1 and 5.5 (aff2ffb): two wins and
  one loss. `GOGC=400` on top gave 9.9, 6.0 and 5.9, so it was left alone. That was wrong; see the next section.

The lightweight handler decodes one frame, then compares the bytes after the key of each later frame with it: 0.21 to 0.24 µs
a record with TLS, the kernel and the sender included, and 0.015 allocations.

## The cost of many servers in one process

One server on one stream cost 5 to 7 µs a record, but 500 in one process cost 12. The micro-benchmark has no contention and a
small live heap, so it hid all of the following. The shares are from a profile of `keysweep-sim bench --cpu-profile`.

| Commit | Cause, and its share of the profile | Change | Peers' CPU-s |
|---|---|---|---|
| b4d6d60 | | Before | 131, 110\*, 94\* |
| d9c86f3 | The counters' process-wide lock, 5%; two reads of the muxer for each record, 4% | Read, count and yield once per 16 KiB | 105, 97\*, 83 |
| e64c366 | OpenTelemetry's default tracer and its process-wide lock, 9% | The no-op provider | 109, 93, 77\* |
| 1d8fcef | Marking, assists, write barriers and allocation during a collection, about 18% | `GOGC=800` within half of the memory | 97, 69\*, 56\* |
| 3d3ac7b | Page faults and TLB misses of the larger heap | Transparent huge pages | 84, 75, 72\* |
| b730af7 | Decoding the datastore's names, and its allocations, 4% | A pooled batch and a decoder without checks | 83, 80, 74 |

Each row includes those above it: 500,000 keys to 500 servers on 6 cores, in random order on a 32-core machine. The method was
flawed: runs with \* had one other run beside them and the rest had three, which alone makes up to a quarter of a difference,
and the machine grew faster during the series.
The total and the collector's part stand out from that; the other steps do not. Later comparisons run their variants at the same time.
Every sampled key had 20 holders in all runs.

| Option, 1 million keys, six simultaneous sets | Peers' CPU-s | Outcome |
|---|---|---|
| All of the above | 156, 143, 135, 131, 131, 127 | Kept |
| Without huge pages | 161, 153, 145, 130, 142, 129 | They gain 4%, and win five of six |
| With profile-guided optimization | 150, 137, 131, 120, 130, 124 | Gains 4%. Not kept: the daemon under test is the same binary. |

- `GOGC=300` gave 80, 71\* and 59\*, which the first method cannot tell from 800.
- A peer with a slowdown or a record rate gets no read buffer. It would handle the buffered frames long after a reset.
- Swarm processes that share a machine keep the default collector, because each would claim half of the memory.
- Skipping the repeated `AddAddrs` in the peerstore would save 5%. It was not built, because a real server pays it.

A process with 150 servers on 2 threads, 8 nodes, RTTs and churn then cost 7.4 µs a record with everything included (one run).
87% of that is in the server's stream handler, of which the simulator's store and observer are 9 points.

## Routing upkeep

Real refresh traffic would cost more than the node's. Timers per table would mean 24 million refreshes in a run of 60,000
peers. Eviction and refill therefore happen when a query reads a bucket: 6.5 µs a query at 60,000 peers.

A newcomer is known only to the peers that its self-lookup reaches. Applied for ever, that rule empties the far buckets of
long-lived peers, since 96% of peers are replaced in 66 hours, and a healed prefix could never be found from outside. So a
bucket that lost an entry or is empty is refilled, but only with peers that have been online for 50 minutes. A real table
refreshes every 10 minutes, so the model is harder on the node than reality.

## Counting connections and dials

Counting from connect and disconnect notifications was not built. A node at its cap closes one connection and dials the next
within microseconds, and two swarm processes can see these in either order, so a correct node would show cap + 1. A fixed
allowance for lag is wrong as soon as the machine is overloaded. The kernel processes a FIN whether or not the process runs,
so a connection counts until the last `TCP_INFO` call that showed it established, made at each write and every 100 ms.
QUIC has no such state, and keeps a fixed allowance of one second.

That proof assumes that the close arrives. A run on several machines reported up to 596 connections against a cap of 512. The
cause was not confirmed, but a node closes with one RST, which nobody resends if it is lost. Between machines a connection
therefore counts only until its last acknowledged write. This leaves out idle connections, which the node's own socket count still covers.

Late accepts bunch dials in the same way. Dials seen within n seconds less the possible lag happened within n seconds, which
gives a lower bound of the rate.

An undialable peer accepts TCP and stays silent. A closed port would be more faithful, but nothing could count its dials.

## Failures

- **Ports.** Departed peers kept their listeners for the whole run, bound to port 0. Three intervals on 5,000 peers would
  have held 24,000 of 28,232 ephemeral ports, so newcomers now take over ports after 8 hours (9071802). That was not enough:
  doubling the network still failed in `bind`, because the node's closed connections hold ephemeral ports too. Peers now
  listen below that range, on one loopback address per process (b7df239).
- **Churn steps** scanned every peer that had ever existed: 2% of a run with 2,000 peers. They now touch only the peers that change.
- **More cores slow virtual time down.** Almost one goroutine is runnable at a time, and each hand-off wakes another core.
  A run of 300 peers took 10.1 s on 8 cores and 5.1 s with `GOMAXPROCS=1`; `GOGC=400` changed little (9.2 and 5.4 s). One run each.
