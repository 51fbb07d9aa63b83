# The capacity beside very slow peers

## The problem

In [the fleet](fleet.md#a-starved-peer-machine), 3.5% of the peers were on a starved machine. `capacity_keys` swung between 8 and 110 million, with lows of 3, on nodes that kept 21.5 million keys findable.

The model divided the connections by the mean time of a record over all peers, so a few peers could lower it without bound. The scheduler does not spend that time. Slow peers get half of the connections while other work waits,
and on those the keys that depend on them.

## The options

All figures are from virtual time, one run each. In the first table a node with 32 connections has 240,000 keys on 1,250 peers, and a capacity of 428,000. From 7 h on, a `slow_peers` event adds time to each record of 3.5% of the peers.

| Added time | The mean over all peers: lowest capacity; uploads refused | **By the outliers per key** | Fewest holders |
|---|---|---|---|
| 8 s | 151,000; 98% | 256,000; none | 16 |
| 25 s | 53,000; all | 105,000; 84% | 15, in 2e-6 and 8e-6 of the checks |

The remaining fall is in part true: at 25 s the node has no margin left. In the second table a node with 24 connections takes keys for 24 h among 1,000 peers, which take 17 records/s unless they are slow. It then runs for 22 h more.
A cell is the saved keys, and the fewest holders.

| Slow peers | The mean over all peers | A key skips its slowest peer | **By the outliers per key** |
|---|---|---|---|
| 1%, at 0.01 records/s | 92,000; 16 | 376,000; 16 | 376,000; 16 |
| 3.5%, at 0.04 | 90,000; 16 | 232,000; 15 | 178,000; 15 |
| 10%, at 0.125 | 60,000; 15 | 120,000; **13** | 60,000; 15 |

Skipping the slowest peer of each key is the best possible assignment. The scheduler treats all slow peers alike, so with many of them that admits keys that it cannot keep findable.
The chosen estimate counts the slow peers' time in full up to that of all others. Beyond that it counts a share: the square of the slow peers among a key's 20. From a twentieth of the peers on, nothing changes.
Their number is weighted by their time, so that a moderately slow class does not hide a few very slow peers.

Two first versions admitted too much. One took the share from the confirmed peers alone, which are few in the first hours. The other left out the time of the fast peers while the link had no measured limit, and read twice the truth.

A trace compared both estimates in 63 scenarios and seeds of the suite, nearly all those with rate-limited peers. They differed only in `slow-minority`, for its first 20 minutes, and in `reduced/fleet-heal`.

## A restart

A peer counts among the outliers after one long chunk, and is confirmed after two. Only the confirmation was in the checkpoint. The slowest peers get their records last, so a restart after a load forgot most of them.
In a third of `full-size-model`, a restart raised the capacity from 6.41 to 9.98 million, and it took 20 minutes to return. With the evidence in the checkpoint it reads 6.36 million.

## What stands in the way

- The estimate still varies by a factor of two where the slow peers set it, as the mean did. Their rates rest on chunks of a few records, and churn replaces them.
- With small calls beside those peers and a round trip of 1.2 s, the measured limit of the link fell from 276 to between 76 and 101 records/s in two of four runs (PLAN-73). Most transfers then have a few records, and work waits for the stream limit,
  so the search takes the rate of the visits for that of the link. The guess was that those streams went to slow peers under another kind of work. Counting them as slow changed nothing.
- Nothing of this has run on sockets.
