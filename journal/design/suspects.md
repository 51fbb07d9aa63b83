# Peers that pass audits and give clients nothing

## Problem

45 peers placed closest to a key hide it. The planner fills in for peers that fail audits, but only up to 32 peers per key, and a peer
that shows the record to its provider alone passes every audit. With unmodified kad-dht clients in the simulator
(`virtual/censoring-peers`, 1,000 peers) 0 of 540 lookups found such a key, while P2 and the stats passed.

## Options

Measured in virtual time, 400 lookups or more for each cell. A client starts with 40 random peers.

| Further holders of a key in the cluster | 1,000 peers | 5,000 peers |
|---|---|---|
| None | 0% | |
| The 21 closest outside the cluster, which is the published defence | 59% | |
| The 64 closest | 90% | 49% |
| The 128 closest | 99.5% | 70% |
| The 192 closest | 100% | 83% |
| **All peers of the surrounding eighth of the keyspace** | 99% | 100% |

The wrong guess was that a lookup passes through the honest neighbours on its way. It does not. kad-dht starts ten queries from its routing
table, and gives each freed slot to the closest peer that it knows. One of the first replies names a peer of the cluster, and from then on every
slot goes there. So the record must be on a peer of the client's own table, and the holders must be a share of the network, not a count. A bucket
has 20 peers for half of the keyspace, so an eighth has one with probability 1 - e^-5.

That is cheap, because few keys lie in a cluster: a prefix that should hold 4 of N peers has 4/N of the keys, and N/8 further records for each
add half a record to the average key. The bounds (1,024 peers, 4 records per average key) limit what many clusters cost.

A first threshold of 4 times the predicted density would have included the broad, harmless clusters of `mixed.yaml`. It is now 8.
The size is the lower quartile of the samples. With a single key, the cluster's own replies are most of them and the median follows the cluster.

## Limits

- With 45 of 200 peers in the cluster, 85% of the lookups succeed. In the others, ten peers of the cluster are probably in the client's table from the start.
- Above about 8,000 peers the bound of 1,024 applies and the success rate falls. That was not measured.
- Peers that also lie about routing, or name false providers, were not tried.

## IP groups

Kubo drops all peers of an IP group that occurs more than three times in a reply. Such peers are suspects too, without the spread.
The gain is small: where one group had 87% of the peers near the keys, 1,678 of 1,680 lookups succeeded before and all after, for 44 records
per key there instead of 21. A client that ignores the group keeps looking, and usually meets one of the two or three other holders.
