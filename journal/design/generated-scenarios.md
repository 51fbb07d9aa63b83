# Generated scenarios, utilization and the floor

The planner of 191be65 passed its own scenarios and failed on other networks, while its stats said that it kept up. The simulator
checked neither stats nor refusals, and its peers had no limits per IP address. All figures are measured, one run each, on that planner.

## Decisions

| Question | Choice | Rejected, without a measurement |
|---|---|---|
| Was a peer among a key's closest when it got the record? | Each peer's liveness changes give the exact answer | The adjacent snapshots: they miss peers with short sessions |
| Which violations does overload excuse? | Those within an interval plus a grace after it | The whole run: one early bulk load would excuse everything |
| Which keys does the plain sweep get? | The node's acknowledged calls, replayed | All traffic: keys that the node refused would overload the sweep and excuse the node |
| 80% of two connections | Each connection idles for a fifth of the time | Rounding down, which halves the cap |

The first backlog model drained with all of the limits. Under a closed-loop bulk load it then empties unless the node is perfectly
efficient, and calls were reported as wrongly refused at a utilization just under 0.5. The second drained with 80%. An independent review
found that looser than the design's definition in two ways. It excused refusals after a burst that an ideal node had already sent, and a test
had been moved from 40 to 50 minutes for it. It also lengthened the overload that excuses P2, by 5 times at an upkeep of 0.75 (calculated).
The backlog drains with all of the limits again. What the first model lacked was the bytes of the load itself: for a refusal these now count
as needed, up to the backlog of the second model, so the check is nowhere looser than that one.

The first generator drew up to 1,500 peers, and ten seeds took 17 CPU-seconds each on a busy machine. It now draws up to 800; that cost was not measured.

## The plain sweep against its prototype

Seeds 1 to 60 have 35 scenarios with a limit, of which one comparison exceeded its 60 s timeout. The prototype, with all of the limits, held the floor in 19.
The plain sweep, with 80%, held it in those and 14 more. On 200 static peers it holds the floor at 2.5 dials per peer and misses it at 1.5.

## What the scenarios showed

| Scenario | Result |
|---|---|
| `low-dial-rate`, `low-connection-cap`, `trickle-starves-bulk` | 1,259, 1,728 and 300 checks below the floor; none for the plain sweep |
| `virtual/ip-limits`, `ip-limits-low-cap` | 117 and 91 healthy peers marked failed |
| `staggered-return` on sockets, `virtual/staggered-return-slowly` | P2 and P6 fail |
| `small-calls-during-load` | Every small call refused; p99 of 1,134 s at ten times the bandwidth |
| `reduced/fleet-node` | Calls refused at a utilization of 0.28, for a measured 2 records/s |
| `early-expiry` at 10 minutes | Coverage 1.0 against a true 0 |
| `catch-up-on-slow-link`, `restart-without-bootstrap` | P6 fails while the node reaches no peer |
| `dropping-peers` | 29% hourly churn reported on a static network |
| `ingest`, `record-cost` | 2,558 dials per peer; 48.5 records per key |

Three scenarios did not reproduce the failure that they were written for. In `virtual/staggered-return` the peers return within half a grace.
`ip-limits` on sockets is compressed 40 times, which raises the servers' connection rate as much. `slow-peers-restart` saved within 25% as many keys with restarts as without.

## Networks of under 20 peers

Up to 15 peers a key needs all of them, so a peer that joined a second ago fails P2 for any announcer (seeds 8, 37 and 48). A model that wrote neither
the planner nor the generator chose among three fixes.

| Option | Verdict |
|---|---|
| Generate no churn in small networks | Loses their coverage, and a departure or a partition shrinks a larger network too |
| Count a key that lacks one holder as chance | Every key fails at every join, which would swamp the pooled limit of 1e-6 |
| A separate exception: newcomers of the last hour, and at most five missing peers in all | Chosen. It cannot apply from 20 peers on, allows no deficit, and the violations are still counted |
