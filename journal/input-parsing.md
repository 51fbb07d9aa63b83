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
