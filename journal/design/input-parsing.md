# Input parsing

## Problem

Providing and delivering 1 million keys has a budget of about 20 CPU-s, of which the store and the sender need about 16.
Every key arrives as text, so parsing at 2 us a key would take half of what is left. The goal was a few hundred ns.

## Speed

`go test ./internal/keyinput -run '^$' -bench ReadLines -cpu 1`: measured ns a key, three runs each, on a shared 8-core
AMD EPYC. Load on the machine changed the figures by a factor of 1.7 between the two series, so compare only within one.
The first series ran one version after the other; the second alternated them.

| Series | Version | CIDv1, base32 | CIDv0 |
|---|---|---|---|
| 1 | `strings.FieldsFunc` and `cid.Decode` | 725 to 737 | 1,659 to 2,105 |
| 1 | Fast path: `bytes.TrimSpace`, `encoding/base32`, the root package of `mr-tron/base58` | 483 to 486 | 395 to 401 |
| 2 | The same | 268 to 304 | 224 to 249 |
| 2 | Fast path with its own base32 loop (kept) | 166 to 171 | 223 to 237 |

go-multihash decodes base58 with the deprecated subpackage of `mr-tron/base58`, one digit at a time. The module's root
package works on 64-bit words, so calling it directly was the whole fix for CIDv0.

Wrong guess: that the standard library's base32 decoder would be enough. It was 61% of the profile, with a second
allocation and a pass to strip newlines. An 18-line loop replaced it.

Parsing now costs about 1% of the budget, so an arena for the last allocation was not tried. The fast path only ever
accepts: any other line goes to the libraries, which also produce the errors. A fuzz test checks that the two agree.

## Wrong answers that the libraries allow

- A bare multihash has no checksum, and `multihash.FromB58String` accepts any code if the length byte matches. The parser
  also requires a registered or private-use hash code. A CID may have any code.
- `bufio.Scanner` returns the partial last line after a read error. Parsed first, a broken connection would be reported as
  an invalid key, so the read error takes precedence.
- go-car's `SkipNext` returns a plain `io.EOF` for a v2 file that ends between two blocks. `sync` would then remove every
  later key. The reader counts bytes and compares them with the v2 header. A test truncates both versions at every offset.

## One rule for tables, JSON and paths

Archives hold CSV exports, NDJSON and the output of `ipfs add`. The options were a parser per format, a `--column` option, or
one rule: split a line at every character that cannot be in a CID or a path, and require exactly one distinct CID. The rule
needs no detection of the format, and lets concatenated files differ. It costs 2.8 to 4.6 us for a four-column CSV row, against
0.22 to 0.37 us for a bare CIDv1 (measured, three runs on a loaded machine; the old parser took 0.27 to 0.36 in the runs between).

Being liberal created ways to lose keys in a sync, each of which is now an error with a test:

- `Error: could not find CID`, from a producer that failed, has exactly one CID and would complete a truncated list.
- The size `11` decodes as a bare identity multihash, and so does an Ed25519 peer ID.
- `/ipfs/CID/(1).jpg` splits into `/ipfs/CID/` and a name, which would announce the directory.
- Wrong guess: that every line without a CID above the first key is a header. Generated variants of a one-column table showed that a
  first row without its CID was swallowed. The last such line must now look like column names.

## The speed of tables and exports

Timing every format showed exports at 7 to 70 times the command's cost of a plain list. Regular expressions took up to half of it: they ran on every field and member.
Cheap necessary conditions and a cache of member names now precede them. A differential fuzz test against the former line parser found no difference in 228,000 inputs.

| µs a record, one run of a benchmark on a shared core | Before | After |
|---|---|---|
| `ipfs pin ls` as JSON; with `--stream` | 7.8; 5.2 | 3.6; 2.8 |
| A pinning service's pages | 29 | 13 |
| IPFS Cluster's state | 26 | 14 |
| CSV with one CID a row; with two | 8.2; 8.2 | 4.3; 2.8 |

What remains of an export is `json.Decoder.Token`, at 78%. Built with Go 1.27, the exports' 3.6 and 13 µs become 1.2 and 4.6, so no other tokenizer was added.
The line parser still tries every long word as a CID. bzip2 is bound by the standard library's decoder.

Of 251 generated variants of six such files, 214 gave the expected keys and 35 were refused with an error. In the other two, the column `payload_cid` was empty or missing in every row, and the
CIDs of `piece_cid` were taken instead: a row's only CID counts wherever it is, until some row has two. An empty cell in the named column is an error since.

## CAR files

go-car seeks only in version 1 files and only through an `io.ReadSeeker`, and loads an index whole, with an allocation that the
file dictates. So it parses the headers, and we walk the sections and stream the index. An index has no checksum. It is used only if it
is sorted, ends with the file and agrees with the first and last block; one that omits a block in between goes unnoticed.
Of a version 1 file of 4.3 GB with 16,384 blocks, 8.4 MB are read (measured as `rchar`, one run).
Padding is read to its end, because a zeroed range in a damaged file starts the same way.
