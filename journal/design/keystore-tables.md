# Tiered tables in place of Pebble

## Problem

In the full-size run, at about 400 million keys, Pebble's compactions took 25% of the node's CPU: 3.0 µs for each new key, and rising. Its table writer took another 0.4 µs in flushes.
The whole ingest path may cost 2.5 µs. Scans and lookups already decoded Pebble's blocks themselves, so only the manifest, the writer and the compactions were still in use.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| Rarer compactions in Pebble | A rewrite costs 700 ns. The [best level sizes](keystore-maintenance.md#level-sizes) gained 4% | Even two rewrites use over half of the budget |
| Our own merge, ingested into Pebble | Its writer is 250 ns a row in the profile. An ingestion can replace a key range, but not chosen tables, so there are no tiers | Not built |
| Our own tables and manifest | About 100 ns a rewrite | Chosen |

The risk was smaller than feared, because the rows needed no order among tables already: a row includes its sequence, and is live unless some table deletes it.
The log, the runs, the salvage protocol and the repair stayed as they were. Of the existing tests, five failed on the first run, all because they assumed Pebble's layout or format 2.
