# Three changes that are in the history and not in the product

Each was committed and then removed, because it had not passed `.ci/run`. `git revert` of the named commit restores it.

## The chunk scheduler (`6467c40`)

It replaces the planner's classes with the packages `clock`, `ledger`, `backlog`, `peertable`, `scheduler` and `capacity`. Dials are paced
per peer, the stream limit is found by doubling and halving, and restored keys share the priority lane. The planner's and the engine's unit
tests are not ported and do not compile. It has no docs, no tuning and no run on sockets.

Measured in virtual time, one run each. Only runs that ended within 45 s were read, which favours the small ones.

| Result | Scenarios |
|---|---|
| Pass | `returning-empty-peers`, `throughput-underestimate`, `ip-limits`, `ip-limits-low-cap`, `staggered-return`, `staggered-return-slowly`, `dropping-peers`, `early-expiry`, `slow-minority`, `small-calls-behind-bulk`, `slow-peers`, `slow-peers-removes`, `slow-peers-restart`, `restarting-peers`, `short-interval`, `only-bootstrap-reachable`, `small`, `reduced/fleet-heal`, `reduced/latency-burst` |
| Fail | `trickle-starves-bulk` (25% of checks unfindable, and the floor), `restart-without-bootstrap` (P6), `record-cost` (48.4 records a key: no renewal by age) |
| Defect | Generated seeds 8, 31, 48, 65, 97, 118 and 125, of about 90 that had ended |

An untested guess for `trickle-starves-bulk`: small calls enter the priority lane, or late keys count as repairs, and take the scarce dials.

## Keystore format 2 (`334af58`)

It detects a lost log end and damaged blocks, adds `keysweep repair`, verifies backups and splits the package. The tests of the keystore,
the API, the CLI and the adapter pass. Lint, the race detector, the simulator, the plugin and the `repair` command itself were not run.
`docs/storage.md`, `docs/cli.md` and the changelog do not describe it. A store migrates at its first write, and older builds then refuse it.

## The plugin's sync and overload handling (`064006b`)

Overload no longer blocks Kubo, a strategy change leaks no key, and an incomplete listing removes nothing. Its interop tests passed
before the connection pool changed, and were not repeated. Lint and the race detector were not run.

## CI

`make test-virtual` and the socket scenario `staggered-return` fail on the present planner, as they were written to. `.ci/run` gets
both steps back with the scheduler that passes them.
