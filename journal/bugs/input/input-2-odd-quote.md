# INPUT-2: one odd quote dropped 32 KiB of a list

**Found by.** An independent tester (a model) of the clients.

**How it showed.** A pin named `Bowie, "Heroes," 12" single` made `sync` remove 474 of 1,502 listed keys.

**Cause.** The line was taken as the start of a CSV record and joined with the next 32 KiB. The rules for a pin's name and for a comment then ignored all but the first CID.

**Fix.** Lines of `ipfs pin ls` and `ipfs add`, and rows that are complete with doubled or with backslash-escaped quotes, open no record. In a record of several lines every
field counts, so a swallowed CID is an error, and so is a quote that stays open for 32 KiB.
An independent tester (a model) of the fix lost the rows after a quote near the end with `--allow-truncated`. An open record with several CIDs is no truncation.

**Cost.** A cell of several lines whose first line ends in a backslash and a doubled quote reads as a complete MySQL row, and fails with an error. Looking ahead would resolve that; it was not built.

**Test.** `TestQuotesInNamesDropNoLine`, `TestUnclosedQuoteNamesItsLine`.
