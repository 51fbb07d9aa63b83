# KB2: input that is cut between two lines or blocks passes as complete

**Found by.** The reader's author (a model), who recorded it as a limit.

**How it showed.** `sync` removes the rest with success, up to half of the keys or 1,000.

**Cause.** Every such prefix of a list or a CAR v1 file is itself valid: neither has a length or an end marker.

**Fix.** Open. No reader can tell the two apart, since the bytes are the same. Gzip and CAR v2 do show the cut. The one further evidence is a root without its block, which also occurs in
valid parts of a DAG. `dataset sync` therefore refuses such a file only if its dataset would shrink. `sync` and `dataset replace` do not use it yet.

**Cost.** None.

**Test.** The expected failure `TestListCutBetweenLinesIsRefused`.
