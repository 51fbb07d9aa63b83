# Following a gateway's denylist

## Problem

Gateways take content down by IPIP-383 lists. Most rules of the public lists are hashed, so they name no key, and `keysweep deny` read an allow rule as a denial.

## Where a hashed rule is applied

| Option | Result |
|---|---|
| Filter keys as they are sent | Every record pays for the hashes: 39 times a key and interval. Status, Bitswap and `/routing/v1` would each need the filter too |
| Scan the saved keys periodically | A new key is announced before the scan reaches it, and a stock peer cannot withdraw a record |
| **Turn each match into an ordinary denial: in every write, and by one scan after a change** | Everything that honours denials honours the list, also on a standby. A key is hashed once when it arrives |

A write that began under the old rules can commit after the scan has passed its keys. The enforcer counts the writes of each rule set, and scans again when the last such write has ended.

## Lifting

A denial has one bit that says that only a list made it. A file of the list's own denials was rejected on paper: it is not replicated, and an old copy would lift an operator's take-down.

The first version lifted by its saved copy of the list at start. A standby that took over with an old copy would then have allowed what the previous owner had denied, until its first poll.
Lifting now needs a round in which every source was read.

## Cost

A legacy rule hashes the CID with its codec, which a key lacks. The plugin tries every registered IPLD codec. The daemon tries dag-pb, raw and dag-cbor, at two SHA-256 blocks each.
A modern rule needs the key in base58 and one more block. The library's encoder and `multihash.Sum` took 2.4 µs a key on a loaded machine, 2.5 times the three legacy hashes;
word-wise division and a direct SHA-256 take about half of the legacy time.

Matched on one goroutine, a list with both forms made a provide 57 to 81% slower, and added 1.9 µs to its 2.2 µs of CPU a key. A large batch is now matched on all cores.
The three legacy texts differ only in their first 8 characters, so a key is encoded once: 1.2 µs a key fell to 0.95 on a shared core.

A sync, a dataset write and the scan still hashed on the goroutine that read the keys. All now share one matcher, which hashes chunks of 1,000 keys on other goroutines while the reading goes on.
In one alternating run on 3 cores, a list's cost to a sync of 5 million keys fell from 124 to 82% (hexadecimal) and from 191 to 108% (both forms). The faster base32 encoder and overlapping the
bitmap's cache misses took a key from 825 to 630 ns and from 1,480 to 1,060 ns in a benchmark, but a provide gained nothing measurable.

[The performance page](../../docs/performance.md#denylists) has the result. **The aim of 20% is missed** on 3 cores. An earlier build, whose provide was slower, missed it on 4 cores (17 to 53%) and met it on 8 (11 to 20%).
Seven SHA-256 blocks a key stand in the way: at a measured 54 ns each they take 0.38 µs, a third of the daemon's whole provide. Not built: hashing 16 keys at once with AVX-512, which needs assembly,
and hashing only the keys that are not saved yet, which would help a repeated sync but no new key.

A first measurement showed almost no cost, but its base16 CIDs had made the command the bottleneck.

## The plugin

The plugin must withhold exactly what its Kubo refuses to serve, so it keeps asking Kubo's own blocker, which differs from the specification: a plain rule overrides a later hashed one,
either kind of digest matches either form, and some empty blocks cannot be blocked. That library also keeps each rule twice with a map of hints, and encodes base58 for every lookup.
The two share the legacy hash. Their parsers stay separate.
