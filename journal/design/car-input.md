# CAR files in object storage, and which of their blocks to announce

## Problem

A provider with its CAR files in a bucket had to mount it or script downloads, and could announce only every block or only the roots.

## One sync, two sources

`dataset sync` has about 500 lines of guards and ordering, each from a found loss. A second command for buckets would have had to repeat them, so the
directory and the bucket became two implementations of `carsource.Source`, and the guards stayed in one place.

The directory sync already looked up each dataset without a listed file before it removed it, because a walk does not follow links. For a bucket the same
lookup is a HEAD request, and it makes a listing that a proxy cut short harmless. It costs nothing for unchanged objects.

## Reading an object

| Option | Result |
|---|---|
| Stream every object | Reads 100% of the bytes. With blocks of 1 MiB that is 29,000 bytes for each byte of a key |
| A request for each block's header, as a file gets a seek | A request costs about 30 ms on S3, so 1 KB blocks would give 33 keys/s an object |
| **Ranges that grow while reads are close, and shrink after a long skip** | 20 blocks of 1 MiB: at most 22 requests and 400 KiB. 20,000 blocks of 1 KB: at most 8 requests. A small object: 1 (`TestRangesFollowTheBlockSize`) |
| The keys of a CAR v2 index | Not built. An index has no checksum and may omit blocks, which [lost keys before](../bugs/input/kb3-index-omits-block.md) |

The threshold of 128 KiB is calculated, not tuned: 64 objects at 30 ms a request make 2,100 requests a second, which at 128 KiB skip 2.2 Gbit/s. Below it, a link of that speed streams faster.

At one request a block, 32 GiB in 1 MiB blocks would take about 16 minutes at 30 ms (calculated). The offsets of an index could be hints for parallel requests, but most
files are CAR v1 and have none. Chunkers write blocks of one size, so the reader instead predicts the next headers from the stride, and requests as many as the stride has already served, up to 63.
The keys still come from the headers, so a wrong prediction costs only requests.

| 1,000 large blocks (`TestHeadersOfEqualBlocksAreRequestedConcurrently`) | Round trips | Requests |
|---|---|---|
| One size | 22 | 1,000 |
| A node after each 174 chunks, 1,050 blocks | 54 | 1,135 |
| Files of three chunks and a remainder | 750 | 1,000 |
| Different sizes, as a content-defined chunker writes | 1,000 | 1,000 |

Each range carries `If-Match`, so an object that is replaced during the read fails, as a changed file does. A response that ends early must not be wrapped as
`io.ErrUnexpectedEOF`: `--select roots` accepts a truncated file, and would have accepted a broken connection too.

## A sync of MinIO

An object first cost four requests: its read, the dataset's write, the priority of its root, and a HEAD that detects whether the write has undone another run's.
Profiles of the command and the daemon were flat, and mostly HTTP, so only fewer requests could help.

| Option for the HEAD | Result |
|---|---|
| One listing after all writes | Rejected on paper: another run's write would stay undone for the whole pass |
| A field "created" in the response | Rejected on paper: a cluster would have to carry it through its commit protocol |
| **The write of a new file may replace no key,** by the existing shrink guard | If it succeeds it has undone nothing. Otherwise it is repeated with the real limit and the HEAD |

Roots now share their requests. With 4 cores for MinIO and 4 for the command and the daemon, in three alternating runs, the last of which had a busy host:

| Seconds | Before | After |
|---|---|---|
| 100,000 new objects of 20 blocks: both changes | 33.7, 33.3, 64.1 | 26.6, 25.9, 42.6 |
| One object of 2,048 large blocks: the prefetch | 2.8, 2.7, 4.9 | 0.9, 0.8, 1.1 |

Reusing the workers' goroutines saved about a further second.

A worker that waited for the node's commit read nothing, so 64 workers kept fewer than 64 requests at the store. There are now twice as many workers as reads, and a file's buffer comes from a pool.
Both were measured together, in three alternating runs, with the other changes of the daemon in between:

| Seconds for 100,000 objects | A client that only lists and reads | Before | After |
|---|---|---|---|
| 10 ms a request, 4 cores | 23.5 to 24.8 | 33.6 to 36.3 | 26.2 to 28.5 |
| Loopback, 8 cores | 13.1 to 14.4 | 16.9 to 19.4 | 15.7 to 17.8 |
| Loopback, 4 cores | 13.1 to 14.4 | | 20.6 to 22.3 |

With a store's usual latency the sync is within a fifth of the bare client. On loopback and 4 cores it is bound by its CPU: one HTTP request to the daemon for each object takes about 0.4 ms in each process.

## `--select entities`

A block is left out only if a UnixFS file in the same CAR links to it, and nothing else does: no directory, no dag-cbor or dag-json block, and no header.
The first idea, to skip every child of a file, was wrong for a small file that equals a chunk of a large one.

Writers put parents first (`ipfs dag export`) or last (streaming encoders), so the filter holds the raw and dag-pb keys until the file ends. Windows of bounded size were
rejected on paper: a block skipped in one window can be linked as a file in the next, which would leave that file unfindable. The limit of 4 million blocks is an error instead.

A dag-pb leaf is recognized from its first bytes, so only blocks with links are read.

## Other formats

| Format | Decision |
|---|---|
| Aggregated pieces | A further CAR header counts only at a multiple of 127 bytes, and only if a segment index ends the file and lists no other segment. Without that, zeros followed by data would stop being damage |
| Blocks of over 8 MiB | Accepted if they hash to their CID. The limit existed so that a damaged length skips no blocks, and the hash proves the same |
| xz | Built and removed. The pure Go reader returned a clean end for a file cut after its header, which would hide a truncation. `xz -d` in a pipe works |
| JSON exports | Read by member name. The first version used that only if the line parser failed. A generated variant showed the fault: indented JSON with `"pin_update"` on a line of its own passed as a list, and announced that CID too |

## What timing each call found

| Gap | Cause | Before and after, one run each |
|---|---|---|
| `dataset status` of a million keys | Each key took a full status, with its own table read, its datasets and its holders' names. Keys are now read in sorted batches | 15.5 s; 5.3 s |
| `dataset replace` of 20 blocks | The command waited 200 ms after every input, for a Ctrl-C that closes a pipe. It now does so only for a stream | 0.22 s; 0.02 s |

Two gaps remain. Beside a backfill, a small dataset is saved at once but can take 27 s to be findable, as a small provide can. That matches a wait for each peer's running chunk of 30 s, where
the node has more sessions than peers, and was not traced. On a cluster, a sync of a bucket is bound by the latency of its 128 concurrent dataset writes, not by the store.

## Real clients

Stock Kubo fetches a file of 500 chunks of which only the root is announced, and fetches through `/routing/v1` alone; both are interop tests.
Helia (`@helia/http` 3, in Node.js) found the provider through `/routing/v1` and read a 3 MB file in a session, in one manual run.
A second manual run used three members on MinIO, with two objects synced under `--select entities` and one CAR body. Helia read one file through each member, and Kubo read files through the DHT and through `/routing/v1`.
All had the expected hashes. A minute after a hashed rule was added to the denylist, neither client found a provider of that file.
