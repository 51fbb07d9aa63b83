# Region size, assignments and the size estimate

## Problem

The sweep needs a unit small enough to spread its load, and every key must reach exactly its own closest peers. Users of
other announcers report that one early, bad size estimate leaves a single huge region, and that clustered peer IDs drop keys.

## Regions

A prefix is split while it holds at least 40 live peers, and a half with fewer than 20 stays a region. Measured on one
uniformly random population per size; a slot's load is its region's share of the keyspace:

| Peers | Regions | Peers per region: least, median, most | Regions under 20 | Largest slot | Load per tenth of the interval |
|---|---|---|---|---|---|
| 1,000 | 34 | 19, 29, 39 | 1 | 3.1% | 9.4 to 12.5% |
| 5,000 | 189 | 12, 25, 39 | 26 | 0.78% | 9.4 to 10.5% |
| 60,000 | 2,101 | 10, 29, 39 | 92 | 0.098% | 9.96 to 10.01% |

The alternative, merging a small half into its sibling, was not built: an unreachable prefix would collapse the whole
sibling subtree into one slot. Small regions are harmless here because a region only says *when* records are renewed.
Where they go is computed per peer.

## Assignments: prefix lists against decision trees

The first plan was a list of prefixes per peer. A peer's rank for a key is the sum of the sizes of the sibling subtrees at
the bits where the two differ, so a bit with an empty sibling subtree does not matter, and a prefix list must spell out both
of its values. Measured on 1,000 assignments of 21 holders:

| Population | Prefixes: median, p99, most | Decision tree bytes: mean, most |
|---|---|---|
| 1,000 peers | 3, 135, 1,550 | 21, 83 |
| 5,000 peers | 3, 132, 529 | 26, 119 |
| 60,000 peers | 4, 75, 518 | 34, 153 |
| 200 peers that share 12 bits (one assignment) | 20,480 | 17 |

Decision trees won. They are stored as reduced preorder byte strings, so they compare with `==`, hold no pointers and need
no separate encoding in the checkpoint. The batch protocol still names prefixes, and uses a cover of at most 256.

Positions are 32 bits because that is what the keystore orders by, so a scan hashes nothing. Two peers that share all 32
bits (about 0.4 pairs among 60,000, calculated) both get the key.

## The size estimate

Median of the estimates from the distance to the farthest peer of each reply. Measured with
`go test ./internal/keyspace -run SizeEstimate -v`, 1,000 peers, 30 trials:

| Lookups | RMS relative error | 1 / sqrt(20 x lookups) |
|---|---|---|
| 1 | 24% | 22% |
| 3 | 22% | 13% |
| 15 | 8.0% | 5.8% |
| 63 | 3.3% | 2.8% |

The median costs some precision against the bound, and in exchange false replies and clustered IDs cannot move it.

The plan was to take the first prefix length from the estimate, and to distrust lookups that are sparser than it. Neither was
needed: regions come from peers that have answered, and [discovery](discovery.md) converges without a prefix length. The
estimate is only reported, so a bad one cannot misplace a key.
