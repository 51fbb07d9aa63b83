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

## A gateway's record

A gateway's name makes that record 111 bytes. The node's own IPv4 address makes it 91, which is 22% more keys on a link.

| The other records carry | Bytes | Verdict |
|---|---|---|
| The gateway's address | 111 | Kept where the next row does not apply |
| The node's shortest address that is within the peers' scopes | 91 | Chosen. Identify has given the server that address, so its state is the same as before |
| The gateway as `/https` | 109 | It is the alias of identify, and would live 15 minutes |
| The gateway's IP address | 95 | The certificate is for the name |
| A 2-byte placeholder | 85 | JS and unfiltered Go servers show it to clients |

Identify replaces the addresses at a JS server, and the short records no longer restore the gateway's. So the node's address is used only if identify names the gateway too,
which excludes plain HTTP and a library's host. An unknown server must now return the gateway's address itself to pass the test below: one that adds the addresses of identify to each record would have passed.

Real kad-dht, Kubo 0.43 and js-libp2p servers took 20,000 records at 91.1 bytes each, and returned the gateway's address for all 200 keys that were asked (`TestServersReturnTLSGatewayForRecordsWithOwnAddress`).
Behind 9 Kubo servers, of which one restarted before every second client, 40 of 40 fresh Kubo clients fetched within 5 s with either record, in one run each. 16 used Bitswap before, and 9 after.
No js-libp2p client and no old Kubo server was run. A client sees only the servers' replies, and an old server ignores a record's addresses.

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
