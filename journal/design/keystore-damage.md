# Surviving a damaged disk

## Problem

Format 1 handled crashes and write errors, and trusted what it read back. Damaging a stopped store showed three kinds of fault.

| Damage | What format 1 did |
|---|---|
| The newest log segment deleted or cut | Started without a warning, with keys gone and removed keys back |
| One bit in a table of 1.5 million keys | Every transfer stopped at that block, and 24% of the keys became unfindable. Once a compaction met it, nothing flushed again |
| One bit in the MANIFEST | Pebble took the MANIFEST for an older one and deleted 123 of 185 intact tables. Then the start was refused, blaming the log |

## Decisions

The options were compared by reasoning and tests, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| Where does the log end? | A `CHECKPOINT` file, written at a clean stop, before each ledger checkpoint and 5 s after a commit | An end marker in the log is cut off with the log. A second fsync per commit doubles the latency of `Provide` |
| How does a refused start change nothing? | Open Pebble read-only, check it against the log and the checkpoint, and only then reopen it for writing | Checking the MANIFEST's checksums alone cannot tell a torn last edit from damage |
| What happens to a damaged block? | Rewrite its shard from the readable blocks, record the range, and let a sync heal it | Skipping the block in each reader leaves compactions failing for ever |
| How does repair order tables without a MANIFEST? | It need not. A row includes its sequence, so it is written once and is live unless some file deletes it | File numbers do not give the order after a compaction |
| Is `EIO` damage? | Only for `keysweep repair` | A running node would drop keys for a loose cable |
| How does a remove work with no byte free? | Four preallocated spare segments | A ballast file frees blocks that another process can take first |

After a failed fsync Linux marks the pages clean, so a second fsync succeeds without writing them. Replay therefore writes the last record again
before anything is appended after it, and the MANIFEST is rewritten before Pebble reads it.

`TestDamageIsNeverSilent` deletes, cuts and flips a bit in every file of a stopped store, and follows the operator's steps to a healed one.
`-damage-seeds` raises the number of offsets.

## The lookup peer

`batchserver` had its own Pebble options, and ended the embedding process on a failed log write. It now shares `internal/pebbledb`. Its records
can be recomputed, so it needs no log of its own: after a write error it refuses records, serves lookups, and reopens the database when a probe write succeeds.
