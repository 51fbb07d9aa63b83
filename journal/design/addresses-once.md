# Addresses once

## Problem

A record with a public Kubo's ten addresses has 641 to 677 bytes, of which 91 are needed. To limit that cost, a shared host's records
carried at most 256 bytes of addresses, shortest first, which dropped exactly those that browsers dial.

Go and JS servers keep addresses per provider: `ADD_PROVIDER` merges them into the peerstore, and `GET_PROVIDERS` reads them from
there. Rust keeps them per record.

## Which records carry the full list

| Option | Verdict |
|---|---|
| The first of a visit | A JS server replaces the addresses whenever identify completes or is pushed, and drops them after an hour. Not built. |
| One per write | 0.8 bytes a record at full speed, but under a low `--max-bandwidth` a write is one record. Not built. |
| The first of each acknowledgement window | Chosen. A new stream starts a new window, so a restarted server is covered, and a transfer of one record is always full. |

The other records carry the shortest HTTP address, or else the shortest of the most public kind, so a wrong guess about a peer still leaves a working record.

## Which peers

Kubo and js-libp2p are recognized by their agent version. Old Kubo versions ignore a record's addresses and could not pass a test.
Any other peer is tested once a week, in its first transfer of 16 or more keys: a full record, a compact one for another key, and
`GET_PROVIDERS` for that key. It passes only if it returns an address that the compact record lacked. With one key for both records, a
peer that merges per record would pass.

The first version sent the three frames at once. A mock that echoes `ADD_PROVIDER`, as the IPFS specification describes, passed
wrongly: its echo was parsed as the reply's provider. A `FIND_NODE` now consumes the echoes first.

The capacity model uses the share of transfers whose peer needs full records. The mean size of the frames sent would be simpler, but
under a trickle of single keys it is the full size, and the node would refuse keys that it can easily sweep.

## Measured

20,000 records to one unmodified server, all message bytes sent divided by the records, one run each:

| Server | Addresses | Bytes per record | Returned for a compact record |
|---|---|---|---|
| go-libp2p-kad-dht | ten; a full record has 677 bytes | 91.3 | all |
| go-libp2p-kad-dht, Kubo 0.43, js-libp2p | those forms and two HTTP addresses; a compact record has 93 bytes | 93.4 each | all |

The tests are `TestStockServerReturnsEveryAddressForCompactRecords` and interop's `TestServersReturnEveryAddressForCompactRecords`.
Rust servers were not run. They never show a provider its own record, so they keep getting full records, which for a shared host are now larger than before.
