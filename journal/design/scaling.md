# Scaling runs

The results are in [the earlier runs](fleet.md). The hardware was three 8-core and seven 3-core machines, for 40 minutes.
The 10,000- and 20,000-peer points used a build of about `5969e08`; all other published runs used `5d58067`. Later planner changes
were not rerun.

## Short runs for the curves

The report's per-interval metrics need two intervals, 26 minutes at 100x, and 20,000 peers at 100x already take four cores of
a node. So each point runs for 5 h, and `scripts/steady-state.jq` scales hours 3 to 5. At 20,000 peers the first announcement ends at
1.8 h, and records and dials per snapshot are flat from 2.2 h. The cost: the window is an 11th of a sweep, so records a key scatter
from 49 to 58 and cannot judge the budget of 50, and no record expires. Dials a peer stay within 54 to 59.

## A P4 failure: 596 connections at a cap of 512

The first 5,000-peer run, with all peers on one machine, failed P4 in three snapshots at the end of the first announcement: 549, 548
and 596. The report had only the higher of the peers' count and the node's socket count. It now has `peak_sockets` too.

go-libp2p closes with linger 0, so a close is one RST, which TCP never retransmits. If it is lost, the peer's kernel shows the
connection as established until the peer next writes. The node's machine had retransmitted 18,337 segments. To test this, a `tc` filter
in a network namespace dropped the RSTs to one peer port in 64, with 2,000 peers and 100,000 keys:

| Run | Reported peak | Node's sockets | P4 |
|---|---|---|---|
| No drops | 504 | 504 | pass |
| Drops | 615 | 504 | 15 of 15 snapshots fail |
| Drops, with roles that count a connection until its last acknowledged write (`ca66888`) | 503 | 503 | pass |

The unchanged 5,000-peer scenario then passed on the same machines, with 504 sockets. This shows the mechanism; the failed run
itself has no separate socket count. Still unexplained: in the first 3 h of a run, one peer's own peak was up to 3 connections from one
node, and 19 from 14 nodes.

## The first batch fleet run stalled

The first size was 14 nodes of 400,000 keys, 1,000 peers and 28,000 sampled keys, at `53fdfc7`. The estimate was 60% of the
peer machines' CPU. It was wrong twice: it assumed about 5 µs a batch record without a limit per store, and it left no room for the
tunnels, which took a third of a core on each machine.

The oracle never reached its first progress line, due after 66 s, and the run was stopped after 5.5 minutes without a verdict. A goroutine dump of the
worst swarm process (4.7 GB RSS, 70 batch peers in one store) showed a Pebble write stall, 4,739 waiting transactions, and the oracle's reads
missing the block cache even for top-level index blocks. Waiting transactions held iterators, which pin memtables, which
Pebble charges to the cache. `8ef3744` bounds the running transactions, after a benchmark with 980 writers confirmed the empty cache.

The second run had 100,000 keys a node, half the removes, 800 peers and 7,000 sampled keys, with the same limits on lag and snapshot gaps. It passed,
with a lag of 0.23 of 0.25. It started before `8ef3744`, and the larger size was not tried again, so the largest size that these
machines carry is not known more exactly. Its restart suspends P2 from 7 h to 31 h, so the verdict covers about 8 h; the report lists no dip in
the other 24 h either.

## Wrong guess: slot offsets keep a peer's peak flat

The busiest peer received 31,000, 118,000 and 296,000 records/s from 1, 4 and 14 nodes. The last is 14 average assignments of 21,000
records in one real second, which is 100 simulated seconds. The likely cause is a newcomer, which every node finds within minutes and fills at
once; the report does not name the peer. Delaying repair by node would spread this, but the delay counts against P2, and it was not tried.
The simultaneous restart did not raise the peak: 31,000 records/s, against 36,000 in the hours after it.
