# The batch peer's record store

## Problem

A renewal must extend 300,000 records without rewriting them, and never extend one that was not in the digest.
`GET_PROVIDERS` needs the same records by key.

## Leases

A record's expiry is the later of its own and that of the lease over its position. Two cases break this simple rule, and
the model test fails if either remedy is removed:

- A record that expired but was not collected would be revived. The renewal deletes such records during its scan.
- kad-dht buffers up to 255 stock records and writes them late, with their old time. A lease would extend a record that
  the digest never saw. Records and leases therefore carry the provider's renewal count, and a lease extends only older records.

A single index by key would halve the writes, but a provider with one record could then make the peer scan everyone's.
It was not built. Neither was a cached digest: reading the records is what keeps a damaged store from confirming them,
and it costs 0.4 us a record.

## Mounting

The first plan was kad-dht's `ProviderStore` option, which v0.43.1 no longer has. Rewriting frames in a wrapped stream
would bypass the DHT's address filter and its local `FindProviders`. The store is instead the provider manager's
datastore, with the manager's cache disabled. This depends on the manager's key format, which two tests exercise.

## CPU per record of a first announcement

Measured once each on a heavily shared 8-core machine, so differences under about 20% are within the noise: the first row
measured 8.5 us in another run with 8 threads.

| Change, cumulative | 14 providers in turn, 4.2 million records, 2 threads | 30 servers at once on one store, 6 million records |
|---|---|---|
| Pebble's defaults, a bloom filter probe per key | 11.0 us, 79 bytes on disk | |
| No compression, 16 KiB blocks | 8.3 us, 86 bytes | |
| L0 compaction threshold 8, base level 512 MiB (commit 19f4a01) | 7.1 us, 85 bytes | 14.8 us |
| One forward pass over the stored keys instead of probes | | 8.4 us |
| No bloom filters (commit ba91004) | 6.2 us (another machine), 82 bytes | 7.5 us |

The wrong guess was that bloom filters make the duplicate check cheap. With one writer they did. With 30, L0 had 18
sublevels, filter blocks missed the cache, and the probes took 57% of the CPU. The simulator showed it first: its batch
peers accepted about 125,000 records a second. An update's keys are sorted, so a run of new keys needs one seek.
What remains is Pebble's own work on two entries: flushes and compactions about 60%, memtable inserts about 25%.

`GetProviders` takes 19 us on a warm store, mostly in memtable seeks. Doing all its reads on one iterator gave
18.6 us and was dropped. The oracle made 20,000 such calls per snapshot, and with only batch peers and 1.5 cores a
run, 6 of the 8 CI scenarios exceeded the simulator's lag limit (0.50 to 0.89 graces against 0.5). `HasRecords` reads the
provider's leases once, at 4.9 us a record. Under the same conditions all 8 then passed, at 0.08 to 0.27.

## Overload

A fleet run with 70 batch peers per store stalled with 4,739 transactions waiting. Each held an iterator, which pinned
flushed memtables, and Pebble charges those to the block cache. Reproduced with 980 writers on 2 threads for 60 s, once each:

| | Records stored | Pinned memtables | Block cache in use | Peak RSS |
|---|---|---|---|---|
| No bound on transactions | 7.8 million | 11 | 0 | 1.5 GB |
| **4 transactions per core** | 11.2 million | 0 to 1 | 64 MB | 0.9 GB |
| The same with a 512 MiB cache | 10.8 million | 1 | 448 MB | 1.4 GB |

A lookup still takes 1 to 7 ms while the store is saturated.

## What the tests found

- A crash image taken while Pebble created the database kept the marker file and lost the MANIFEST that it names.
  `manifestFS` syncs the directory in between.
- Of seven deliberate bugs, the first model test missed one: dropping the upper part of a split lease. It compared only
  whether each key was served. It now compares exact expiries, which catches that bug and runs several times faster.
