# KB2: input that is cut between two lines or blocks passes as complete

**Found by.** The reader's author (a model), who recorded it as a limit.

**How it showed.** `sync` removes the rest with success, up to half of the keys or 1,000.

**Cause.** Every such prefix of a list or a CAR v1 file is itself valid: neither has a length or an end marker.

**Fix, in part.** Gzip and CAR v2 show the cut. The one further evidence is a root without its block, which also occurs in valid parts of a DAG, so the commands ask the node.
`dataset sync` and `dataset replace` refuse such a file if its dataset would shrink. `sync` refuses it if the input has fewer keys than it replaces, or if that root is saved. A root that another argument has is not missing.

**Failed attempt.** The first version asked every node for the root's status, and so failed on an unverified one, as a later tester found. A stale or unverified node now lists its keys instead.

**Open, with no fix possible.** A cut list, and a cut CAR v1 file whose root comes first, are byte for byte a complete input of fewer keys, which must be accepted.

**Rejected on paper.** Refusing every file without its root would break the parts of a split DAG. A dry run before the sync would need a second pass, which a pipe does not allow.

**Cost.** The two commands look each key up among the first 50,000; not measured. A valid part that is meant to shrink the keys needs `--allow-shrink`.

**Tests.** `TestSyncRefusesCARWithoutItsRootOnlyWithEvidence`, `TestReplacementByCARWithoutItsRootShrinksNoDataset`, `TestUnverifiedNodeJudgesCARWithoutItsRootByItsKeys`. `TestListCutBetweenLinesIsRefused` is an expected failure.
