# Getting a gateway's address to clients

## Problem

A client uses only the first reply that names a provider. Restarted servers keep the record and lose the address, and Kubo 0.11 to 0.22 never
stores a record's address. Behind 12 Kubo servers, 4 of them 0.22.0 and one restarting before every second client, the released daemon served
6 of 12 fresh clients within 5 s.

## What each change gains

Virtual time, unmodified kad-dht clients, 880 lookups a cell, one run. The first figure is the share whose first reply had the gateway's address,
and the second the share that reached the gateway or the node. The model already includes Bitswap and the alias in identify.

| | Restarts every 10 h | A third old servers, restarts every 40 h |
|---|---|---|
| Bitswap and the alias | 64%; 84% | 90%; 97% |
| Audits restore the address | 93%; 97% | 95%; 99% |
| Records also carry one address of the node | 94%; 100% | 94%; 100% |

Restoring cost 0.26 records per key at 350 records per peer, which is about four records per peer and interval. One record per peer every
12 h raised the share with an address, during a stop of 12 h, from 82% to 100%, for about two more.

With real Kubo and all changes, 100 of 100 clients fetched within 5 s, 9 of them over Bitswap.

## The wrong guess: Bitswap alone closes the gap

It does in a small test, where every server was connected a moment ago. The simulator showed that 45% of the peer ID lookups failed. After 15 minutes
a server holds only the gateway's address for the node. kad-dht's `FindPeer` dials the target as soon as any reply names it, that dial fails for want
of a libp2p address, and the peer stays marked unreachable although later replies have a good one. By its source, Kubo then waits a minute.

So every server that has the gateway's address must have a libp2p address for as long. Options:

| Option | Result |
|---|---|
| The listen address in records | It is also in identify, so it lives 15 minutes |
| Listen addresses only in records | Old servers then have only the gateway's alias, with the same failure |
| TCP in identify, QUIC in records | Needs both ports open, at the node and at the client |
| **`/dns4/IP/tcp/PORT` in records** | A second spelling of any address. Resolvers return an IP literal unchanged |

Only the last was built; the others were rejected on paper. Only the first record of a window carries the address. It is left out beside a plain
HTTP gateway, whose network is private and whose operator chooses the servers.

## Serving Bitswap

- boxo's server asks for a block's size before it queues a request. Answering from the gateway would double the requests, so every saved key reports
  256 KiB and `want-have` is answered from the keystore.
- boxo's stream handler accepts 4 MiB messages on any number of streams. Ours takes 512 KiB on 4 streams per peer, and paces the wants.
- boxo's score ledger tags a peer long after its last request, which would keep its connection from being evicted.
- Gateway connections have a fixed part of the cap. Taking them from the clients' part on demand would deadlock when all clients wait for a block.
- go-libp2p's AutoNAT service dials outside the cap, so the daemon uses only the version 1 client, on connections that are already open.

## The threshold of `verify`

A third of the public servers may return no address however healthy the node is. If 60% of the holders return one, requiring half would fail about one key
in eight and requiring a quarter 3 in 10,000 (calculated). Without Bitswap every holder that lacks it fails clients, so three quarters are required then.
