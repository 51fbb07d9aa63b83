# INPUT-18: a " #" in a name hid the later CIDs of its line

**Found by.** An independent tester (a model) of the clients and connectors.

**How it showed.** With rows such as `CID,"Album #1",CID2`, `sync` removed 5,000 of 10,000 listed keys and exited with 0. `deny` took only the first CID of
`ipfs pin ls --names --enc=json`. Without the `#`, both inputs were refused for several CIDs on one line.

**Cause.** Any `#` after white space ended the line once it had a key, also inside quotes or a column. [INPUT-2](input-2-odd-quote.md) had excluded only records of several lines.

**Fix.** Every field of a line is parsed. A `#` starts a comment only outside quotes, and either directly after the key or as a word of its own that no number follows.
The comment ends at the next column. Another CID in it is counted in the note on ignored lines, and one that is joined to its text is a missing line break.
A second tester (a model) showed that a CID directly after `#` or other punctuation, as in `CID,#CID2` or `CID # Checked.CID2`, was missing from that note; it is now counted.
The check for joined text also covers the fragment and the query of a URL. Dropping comments altogether was rejected, because `CID # replaces CID2` worked in 8a274e8.

**Cost.** An ambiguous line with two CIDs, such as `CID photo #replaces CID2`, is refused. The one-line JSON of several pins is refused whatever their names;
the text output and that of `--stream --enc=json` are read.

**Test.** `TestNumberSignHidesNoField`, `TestNamesAndTrailingCommentsAreRead`.
