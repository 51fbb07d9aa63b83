# Datasets and denials as rows among the keys

## Problem

An archive's CAR files share blocks. After providing two, one a subtree of the other, removing the larger left no key. The only safe route was a
daily sync of the whole archive, which also put back every CID that had been taken down. The budget was 25 bytes of disk per key and 1 GiB of
memory at a million datasets, and nothing for a store without them.

## Options

These were compared by calculation, and only the last was built.

| Option | Verdict |
|---|---|
| The ledger's state entries | They may be dropped, and a denial must not be |
| A reference count per key, and each dataset's keys in a file | The files repeat 34 bytes a key. A count cannot be made idempotent after a crash or repaired after damage |
| A list of datasets in the key's row | The empty directory's block is in every dataset, so its row would be rewritten a million times at up to 4 MB |
| A second Pebble database fed from the log | It needs its own flush, backup, salvage and repair, and its overwritten rows cannot be salvaged without the MANIFEST |
| One write-once row per key and holder, at the key's position, and a list of positions per dataset | Chosen |

The chosen rows are byte strings that no multihash can equal. The log, the runs, flushes, backups, salvage and repair treat them as keys, and needed only
to stop counting them. A scan pays for stepping over them.

A plain provide has a holder row only while a dataset holds the key too. That is what makes a store without datasets pay nothing, and format 1 open as it is.

## Semantics

- `remove` drops only the plain hold. Letting it win would silently unannounce part of a dataset, which is the fault that datasets exist to prevent. `deny` is the call that wins.
- A dataset keeps holding a denied key. Otherwise `allow` could not bring it back, because a directory sync does not read an unchanged file again.
- A resend gives the key a new sequence. The ledger then shows it as unsent, with no new state in the planner, and a crash cannot lose the request.
- A replacement writes every holder row again under a new generation. Computing the difference would save writes, but needs a sort of the input and is not atomic. [It was built later](dataset-difference.md).

## What went wrong

- **A sync removed listed keys.** For a listed key that only a dataset held, the plan kept the key instead of its fingerprint, and the removal pass looks
  only for fingerprints. The model test failed in every seed.
- **Generation IDs were reused after damage.** With the dataset rows lost, a new dataset got ID 1 and inherited the orphaned holder rows, so 136 to 179 keys
  stayed announced for ever. The checkpoint now records the last ID.
- **One block in every dataset made ingest quadratic.** Each read of its holders merged copies of all of them. A real `dataset sync` of files with one
  common block cost the node 9.3 ms of CPU per file over the first 25,000. Reading the runs in place cut that to 0.63 ms over 54,000. The benchmark had missed it, because its datasets shared nothing.
- **The rate falls with the size.** Ingest ran at 158,000 keys/s up to 10 million keys and at 84,000 over 100 million, on a shared machine, against a target
  of 100,000. The larger run got 1.2 of its 2 cores and took 15 us of CPU a key, which would allow 130,000 keys/s. It was not repeated on an idle machine.
- **Removal is ten times slower than ingest.** A new key is excluded by the filter, while a removal reads the key and its holders in every level of the tables.
  It was left so: removals are rare, and 13,000 keys/s is a billion a day.

On 2 cores of an idle machine the 100 million keys took 115,000 keys/s, in one run.
