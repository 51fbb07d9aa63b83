# One link monitor, and a peer table for 200,000 peers

## The problem

Four mechanisms in the peer table asked whether a failure was the node's own: canaries, a link check, failure series and verifications with their controls. They shared 20 fields of a peer,
and three of them scanned the whole table. The table had about 115 methods.

## The design

`linkmonitor` sits above the table and passes failures on, so the table knows nothing of outages. The link check and the control are one *reference probe*, and a series and a verification are one *check*.
The two windows after an outage derive from one time. An outage's failures leave the churn by their decayed share, which made a second churn window unnecessary.

| Option | Result |
|---|---|
| Judge each failure by the answers around it, without checks | Not built. It needs a retry for each peer, and two samples stand for a mass departure |
| A reference probe for every check | Not built. It costs dials after each run of failures although nobody asks for a key |
| The reference is the one peer that answered last | Slow peers took 10 failed dials against a bound of 6: the second sample found that peer busy, and drew an unknown one |
| **The last four, then peers far from the failures** | All 78 generated seeds kept their verdicts |

The package has 720 lines, against 740 for the files that it replaces. The hope was 550: nearly every line is a behaviour that a test of a past bug requires.

The distant peers also serve a shard, whose known peers nearly all share one prefix. A shard that knows no peer outside its prefix, and whose bootstrap peers are gone, still reads as offline.

## The table's size

`go test ./internal/planning/peertable -run none -bench LargeTable`, one run on a loaded machine.

| At 200,000 peers | Before | Now |
|---|---|---|
| The survey of suspects and uptimes | One event | Steps of at most 1.2 ms |
| Restore | An insertion into five sorted slices for each peer | The same in keyspace order, so each is an append |
| Discovery, for each peer | 241 µs in the last tenth, 8 in the first | The same |

Discovery is still quadratic: 13 s of `memmove` over the 1,000 s that 200,000 dials take. A handshake costs about 2 ms. A tree whose leaves keep at least 128 peers would answer every
query from one leaf, for about 120 more lines.

## Peers that keep little, and a lost ledger

A peer that keeps 1% of its records passes an audit now and then, which earned it 4 to 24 resends in 22 h. A score now adds one for a failed audit and takes two for a passed one.
From 4 until it is 0 again, the peer gets no resend and is no holder. `resends-starve-new-keys` went from 110 records a key to 24.7.
Failures after a restart, or without a resend in between, do not count: a peer whose records expire early would otherwise never get them again.

Without a ledger, the first query to each peer is an audit. A peer that passes gets a ledger entry with an overdue renewal, so the repairs of the others go first.
In `lost-ledger` every key then stayed findable. One record says little about the rest, so reports ignore those entries, and the coverage starts at 0 as before.
