# A cap that holds at the socket level

## Problem

P4 caps open connections, dials in progress included, as an outside observer counts them. go-libp2p v0.52.0 cannot give
that. Its source shows why:

- `DialPeer` dials every address in the peerstore, up to 8 at once, and returns before the abandoned sockets are closed.
- It runs at most 160 TCP dials. At 200 dials/s with 10% of them hanging for 10 s, 200 are in progress, so healthy dials
  would time out in the queue.
- Its listener accepts a socket first and asks the gater and the resource manager afterwards.

## Outbound

| Option | Verdict |
|---|---|
| A semaphore around `Connect` | Counts peers, not sockets. Not built. |
| A resource manager that refuses | Sees each socket, but cannot wait, and leaves the 160-dial queue in place. Not built. |
| Dial with the transport directly, then hand the connection to the swarm | Chosen for the daemon. |

`transport.Dial` is synchronous and has no queue, backoff or black-hole filter. The swarm has no method to add a
connection, so the host registers a wrapper transport whose `Dial` returns the connection that is already established. The
same wrapper refuses any other dial, so nothing in the process can bypass the cap.

A peer's addresses are tried in turn. Strictly sequential attempts make a dead peer with 8 addresses cost 80 s. Dividing the
timeout among the addresses fails the slow dials, whose tail is 8 s. So the next address starts after a fifth of the timeout,
with its own permit and dial token, and such parallel attempts may hold a quarter of the cap.

A shared host offers only `DialPeer`. The pool adds one address at a time, and reserves a permit and a dial token for each
address that the host already knows. The first version removed its address by a TTL just below `TempAddrTTL`. The swarm raises
whatever it dials to that TTL, so nothing was removed: a test that counts accepted sockets saw 9 where it expected 6.

## Dial rate

`rate.Limiter` gives each waiter its own timer, so all waiters are released together after the process was paused. The pacer
gives a timer only to the first waiter. It spreads the configured number over 1.1 s, which costs 9% of the rate and leaves 80 ms
for jitter between admission and arrival.

## Inbound

A listener that takes a permit and then blocks in `Accept` holds that permit while idle, which at a cap of 1 or 2 shuts out
outbound work or QUIC. The listener instead waits for its descriptor to become readable, then takes the permit, then accepts.

Inbound connections get a sixteenth of the cap, between 1 and 8, or up to half when the daemon serves Bitswap. When another one
is pending, the oldest that is not busy is evicted: after 100 ms if it has sent nothing, and after 2 s otherwise.

The first version evicted by age alone, and closed a peer's inbound connection before each dial so that no visit ran on an
evictable one. Both cut Bitswap transfers. What "busy" could mean:

| Option | Verdict |
|---|---|
| The connection has a stream | Every Bitswap client keeps one open to each connected peer. Not built. |
| Bytes moved lately | Broadcast wants count as activity, and a client that waits for a slow gateway does not. Not built. |
| The peer is tagged in the connection manager, or the node has opened a stream | Chosen. boxo's server already tags peers with queued work, and a visit has a stream. |

A visit now borrows an inbound connection. A DHT server can also fetch over the connection that the pool dialled, so a busy
outbound connection moves to the inbound share when the pool is done with it. At a cap of 1 announcing wins.

## Check

`TestCapHoldsAtTheSocketLevel` counts the process's descriptors at caps of 1, 2 and 6, with 30 concurrent visits, failing and
hanging addresses, and 20 silent inbound sockets.

## Limits of the host

The cap ignored the open-file limit and a shared host's resource manager, and locked out that host's clients. The pool now takes
two thirds of what the system scope does not reserve for inbound connections, and the same share of the transient scope for
handshakes. Computed from go-libp2p's defaults, that is 64, 84 and 128 connections at 4, 8 and 16 GiB.

A lower cap alone cannot cure it: the host's DHT opens a stream on every new server connection, so the pool left all of them open.
Kademlia streams no longer count as a claim, and other streams count only while the host has outbound capacity.

Not built: one `DialPeer` with all addresses, which needs up to 8 permits for each first dial, and a routing-table lookup to tell a
local `ENETUNREACH` from a remote one. The planner already detects an outage from consecutive failures.

## A host that fills its own limits

The fixed share was not enough. In `BenchmarkSharedHostClients` at 4 GiB, the host's own DHT left over 140 of 192 connections open, because the
default connection manager trims only at 192. Most of the pool's dials were refused, and no record was sent in the first 35 s.

The pool now follows the outbound connections that the host can spare, down to an eighth of its cap, and makes room by closing
untagged connections that only the DHT has used. `TrimOpenConns` would stop at 160 and was not tried. The session limit that the planner
sees stays at the cap, so that a busy host does not lower the capacity estimate.

500,000 keys on 1,000 lightweight peers with a median RTT of 100 ms, and ten stock Bitswap clients a second, each with 5 s for one block:

| Limits | Host runs a DHT | Findable after | Failed clients | In as long without keysweep |
|---|---|---|---|---|
| 4 GiB | no; yes | 55; 66 s | 0 of 544; 0 of 659 | 0; 32 |
| 8 GiB | no; yes | 40; 47 s | 0 of 403; 0 of 471 | 0; 0 |
| 16 GiB | no; yes | 33; 32 s | 0 of 332; 0 of 316 | 0; 0 |

Earlier 4 GiB runs on an overloaded machine: with a DHT 0 against 145 failures, and 2 against 5; without one 1 of 907 against 0, which fails the
benchmark. That client timed out. In a diagnostic run at 8 GiB and a load average of 90, one timed out too: it had taken 1.5 s to connect, was still
connected, and got the block 0.1 s later. The peers share the process with the clients, so the benchmark needs idle cores.

A rerun at 369e2f3 on five idle cores had no failure among 2,754 clients, against 2 without keysweep. In the table's order, the keys were findable
after 49, 76, 41, 47, 31 and 31 s.

## A connection that the host has since asked for

The pool closed a connection although another component had called `Connect` for that peer. There were two cases.

**The host dialled while the pool's dial was queued.** `DialPeer` returned the host's connection, and the pool took it for its own.
It now compares the connection's opening time with the start of its dial.

**The pool dialled first, or both at once.** In go-libp2p v0.52.0, `Connect` to a connected peer reads `Connectedness` and returns. It calls no gater, notifiee,
connection manager or resource manager, and emits no event.

| Option | Verdict |
|---|---|
| Watch the peerstore | `BasicHost` adds the addresses with a lower TTL than they have, which changes nothing, and `RoutedHost` returns before that. Not built. |
| Leave all connections to the connection manager | Its default watermarks locked out the host's clients; see above. |
| A wrapper of the host | Chosen: `Announcer.Host`. Its `Connect` marks the pooled connection under the pool's mutex, and waits for one that is closing. |

A wrapper that only tags the peer would race with a close that has already read the tags.

The Kubo plugin [uses the wrapper too](../bugs/network/kb23-connect-on-shared-host.md). On the original host, components that tag or protect the peer, or open a stream,
keep the connection. After any other `Connect` it may close, and the next `NewStream` redials.
