# Interop tests

## What counts as stock Kubo

Built inside `kubo/`, Kubo gets keysweep's go-libp2p-kad-dht v0.43.1 through minimal version selection, although it ships
with v0.42.2. `interop/` is therefore its own module and does not import keysweep. That costs a second build, about
190 CPU-s (measured, with the plugin's build in the cache). Only go-libp2p differs from the release.

## The js-libp2p server

Several of its dependencies declare Node.js 22. On Node.js 20 one polyfill, `Promise.withResolvers`, suffices for these
tests, which avoids installing a second runtime.

Every record is read back with `GET_PROVIDERS`. The default datastore scans all records for each such query, so it was
not tried. Measured once each, on a shared 8-core machine:

| Datastore | 100,000 records acknowledged | Read back |
|---|---|---|
| LevelDB on disk | 111 s | not finished after 60 s, when the run timed out |
| `memory-level` (chosen) | 38 s | about 90 s |

With 9,000 keys of three other hash functions mixed in, each of which resets the stream, the transfer took 39 s and 175
streams instead of 3. Stock Kubo acknowledged all 109,000 in 5 s.

## Address expiry

The 15-minute expiry of identify's addresses is invisible in compressed time and too slow in real time. The test gives 80
unmodified servers an address book whose clock it advances. It picks a key whose holders are all far from the provider's
peer ID, and requires the record to arrive without an address, so that only `FindPeer` can succeed. With the
connections to the closest peers no longer retained, the test fails with `routing: not found`.

## Cost and isolation

From a fresh clone with an empty build cache, `make test-interop` took 21 CPU-minutes. Under strace, the retrieval tests and
most plugin tests bound, connected and sent only to loopback addresses.

## Wrong guesses

- Counts under the `roots` and `pinned` strategies were one too high, because `ipfs init` pins an empty directory.
- The `mfs` strategy did not announce a file's chunks. Stock Kubo does the same: it scheduled 2 CIDs for an MFS root with
  10 blocks.

## Bugs found

On a shared host whose first bootstrap peer was already connected, the announcer never learned that loopback addresses
were in scope, and sent no record. Every test in which the plugin found its peer through `ipfs swarm connect` failed.
