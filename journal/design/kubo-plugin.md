# How the plugin attaches to Kubo

## No configuration change

Kubo chooses its sweeping or its legacy provider from `Provide.DHT.SweepEnabled` before any plugin runs, and hands plugins
one opaque `fx.Option`.

| Option | Result |
|---|---|
| Require `SweepEnabled=false` and decorate the legacy provider | Not built. Users must edit the configuration in both directions, and the setting also turns off optimistic provides of roots |
| Change the cached configuration in memory | Not built. A command that saves the configuration could write the change to disk |
| Decorate every result of both constructors without depending on the originals | Chosen. fx never calls the constructors |

Kubo's sweep hooks still run. They get an in-memory keystore and an empty listing, and the real listing goes to keysweep.
A decorator cannot fall back to the value that it did not request, so the cases that need Kubo's provider (interval 0,
custom routers) are decided earlier, from the configuration file.

## One announcer for two DHTs

Kubo runs a WAN and a LAN DHT. An announcer for each would need two keystores, and so two fsyncs per `StartProviding`, or
an asynchronous copy with twice the disk use. The plugin follows the rule of `dual.DHT.Provide` instead and reopens its
one announcer when the choice changes. The cost is that a node with peers in both DHTs is announced only in the WAN DHT.

The first version had a bug that showed only as a slow test: `TestPluginMovesFromLANToWAN` passed in 61 s. `Close` waited
for a sync whose iterator was in its listing delay, and every `Provide` waited for the switch. With the iterator in its
own goroutine the test takes 8 s.

## The listing delay

`provide once` saves a key that the strategy may not list, so a sync right after it, or right after a crash, would remove
the key before it was announced. A separate durable set of such keys would need a second store. A sync keeps the keys
that are provided while it runs, so it simply starts a minute before it lists.

The first version skipped that delay when the keystore was empty, so that a first start would be prompt. The guess was
wrong: Kubo provides its MFS root while the node is built, and five tests on existing repositories took 61 to 63 s.
Saving the first 100,000 listed keys before the delay brought them to between 7 and 13 s.

## Deleted blocks

Kubo never calls `StopProviding`, so stock Kubo announces a collected block for up to another interval. The plugin wraps
`DeleteBlock`. A synchronous removal would add an fsync per collected block, so a worker removes keys in batches. It
checks the blockstore again under a lock that `Provide` shares; otherwise it could remove a block that was added again.

## Overload

Kubo only logs an error from `StartProviding`, so the plugin waits. That is wrong where the overload cannot end by itself:
`ipfs add` holds the pin lock, and `ipfs repo gc`, the remedy, needs it. There are two such cases. A bandwidth limit caps
the key count, so the plugin has no such setting. A nearly full disk returns the error and schedules a sync, which
recovers the keys from the blockstore.

## Write cost

Under strace, `ipfs add` of 10,000 small files provided 10,992 keys and made 10,997 syncs of the keystore's log, start-up
included. Kubo itself made 12, because its default blockstore does not sync. The calls are sequential, so group commit has
nothing to group, and the import takes 2.1 to 2.8 times as long as with stock Kubo (`docs/kubo.md`). An earlier series, during
which the machine's load average rose from 23 to 61, gave 29.6, 33.7 and 53.8 s for stock and 42.6, 61.8 and 58.5 s for the plugin.

Returning before the fsync should remove the difference, and the sync at start-up would recover the strategy's keys after
a crash. It was not built, because it gives up P1 for `StartProviding`.

## Revisions

- **Both DHTs.** Reopening one announcer lost the ledger and hid the node from its LAN. The guess that two networks need two
  keystores was wrong: two engines share one keystore and one pool, with a ledger namespace each.
- **Overload.** Waiting also stopped downloads, and measured capacity became a third refusal that never ends. Any wait per call
  is unbounded over an import, so `StartProviding` does not wait, and a sync saves the keys.
- **Listings.** Kubo's listings only log errors, and their goroutines outlive the datastore. The plugin walks pins, MFS and the
  datastore itself. It does not read raw blocks, so a deleted `--nocopy` file does not fail the listing.
- **Strategy changes.** Pausing announcements until the first sync would last for ever with one unreadable pin, so the plugin
  discards the keystore, which costs one full announcement.
- **Strategy changes, again.** Denials cannot be recomputed, so discarding the directory would undo a take-down. Copying them to a new
  keystore needs a recovery protocol of its own. A sync with an empty list before the network starts needs none, and keeps the ledger.
  It makes that one start linear in the key count.

## The primary network

`TestEachNetworkKeepsItsLedger` timed out now and then. The guess was that restored loopback peers fall outside the dial scope.
They do, by design, but closing the host's connections between the starts did not make the test fail. It had passed only when it read
the primary network before the LAN's first answer, while the WAN was merely the default. The defect was that a restart let the LAN hide
an outage of the WAN. A network whose restored ledger has unexpired records now stays primary.

## The first announcement

1,000 blocks on 1,200 loopback servers, three runs each, at a load average of 14 to 23 on 8 cores:

| Version | Time to findable | Dials |
|---|---|---|
| 50 dials/s | 47.8, 48.0, 48.1 s | 2,183 to 2,195 |
| 200 dials/s, and addresses read at the first answer | 11.2, 11.3, 10.6 s | 1,870 to 2,051 |
| The same after later changes to the planner and the pool, load average 30 | 11.8, 13.3, 15.6 s | 1,956 to 2,678 |
| 400 dials/s, load average 30, six runs (chosen) | 10.4, 6.2, 7.5, 9.2, 9.9, 9.4 s | 1,823 to 2,436 |

By calculation the dial rate explains 44 s of the first row. The rest is the 5 s poll of the node's addresses: a private address counts
only once a bootstrap peer has one, and Kubo's routing table is empty at start. The connection cap stays at 48, because above
Kubo's high watermark its connection manager would trim the connections of other protocols.

## An installable module

`go install` refuses a `replace` directive and `go get` ignores it, so `go.mod` must require a real version of the library.

| Option | Result |
|---|---|
| One module | Not built. Every user of the library would get Kubo's requirements, and `go test ./...` would compile Kubo |
| Rewrite `go.mod` only in tagged commits | Not built. `@main` would still fail |
| A workspace with both modules | The build downloaded the required version's `go.mod` anyway, and an old genproto made imports ambiguous |
| The same with a current genproto | Built, after loading about 2,000 further `go.mod` files |
| A workspace that replaces the library, and genproto by an empty module | Chosen. It selects the same versions as `go.mod` |

## Denylists

With the root of one of two pinned files on a denylist, stock Kubo v0.43.2 scheduled every key under `all`, `pinned`, `pinned+unique`
and `roots`. The guess that its walk stops at a blocked block was wrong. The plugin filters blocked keys, and still walks below them.

The race detector, run over the plugin's interop tests, reported only Kubo's own unsynchronized loading of the lists. That showed a
defect in the first version: the listing at start ran before a large list was loaded. Each listing now reads the files itself.
