# A commit log in front of Pebble

## Problem

A disk error must fail the call, lose nothing, and clear by itself. The first keystore (935fa94) used Pebble's WAL. Reading
Pebble v2.1.7 showed that this cannot work: a failed WAL write panics with the commit mutex held, a failed fsync calls
`Fatalf`, and a write is visible to readers before its fsync returns.

## Options

| Option | Outcome |
|---|---|
| Recover the panic | Not built. `Close` needs the mutex that the panic leaves locked. |
| Hide WAL errors from Pebble and reopen it | Not built. A failed call stays visible in the memtable until the disk lets Pebble reopen. |
| Our own log, in-memory runs, and Pebble written only by ingestion | Chosen. |

The log also solved three other problems. Replaying it restores the per-prefix counts exactly. The runs answer scans for
recent keys. Cached pages survive commits, because the tables change only when their shard is flushed. The price is about
600 lines that Pebble's WAL and memtable would have provided.

## What went wrong on the way

- **Returning errors to Pebble is not enough.** The first fence made every write fail after the first error. The model test
  found a panic in `Marker.Move` when a directory fsync fails. The fence now hides the errors of all files but tables, discards
  later writes, and reports the error itself.
- **A MANIFEST marker can outlive its MANIFEST.** Cutting the power at each step of creation left a marker that named a
  missing file. The fence syncs the directory after it creates a file.
- **A failed record can be replayed.** If a remove fails after its bytes reached the file, a later provide of that key sees
  it saved and writes nothing, and a crash then replays the remove. No call is now answered until a new segment has voided
  the failed record. This one came from reasoning, and has a test.
- **The sequence in a row does not sort.** It is a reversed uvarint, which saves two or three bytes a key over a fixed width.
  A key that was removed and provided again produced rows out of order, and the model test failed on its first run.
- **A table for each ledger checkpoint** looked simple. With a checkpoint every 5 s, every third one would compact the whole
  ledger: by calculation about 2 MB/s at 60,000 peers. Checkpoints now have a log of their own.
- `MemFS.Link` takes a read lock twice and deadlocks with `CrashClone`. It hung one test run; the tests serialize the two.

The model test (`go test ./internal/keystore -model-seeds 1000`) compares 200 random operations a seed with a map, among
them power cuts at a random file operation and random errors on 1 to 30% of all file operations. All 1,000 seeds pass.
