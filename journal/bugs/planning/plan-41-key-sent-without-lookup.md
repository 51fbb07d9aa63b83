# PLAN-41: a key that arrived during a visit was sent without a lookup

**Found by** a developer (a model), in the control runs of a random test for [PLAN-36](plan-36-flapping-link-blames-peers.md). It was shown in the planner's model only.

**Symptom.** With no fault, 600 peers and single keys 0.7 s apart, a key was reported as findable with 0 of its 20 closest peers. It still had none a minute later.

**Cause.** A visit has one query, but also sends the keys that are released while it runs. Where the table knows no peer near such a key, the key goes to the closest known ones, and no candidate shows that the lookup is unfinished.

**Fix.** The table keeps the positions that replies have spanned. From the rest of a key's neighbourhood and the network's size it estimates the unknown peers.
Above 2.5, the key is not findable until its closest live peer has answered a query for it. The end of a visit with new keys requests that query, and so does a key report.

**Failed attempts.** Looking only for prefixes without any known peer missed a key with 3 known and 17 unknown neighbours.
Applying the estimate to restored keys made up to all of them "not findable" among undialable entries, which a checkpoint does not keep.

**Cost.** A probe for each such key: the dials changed by -1.4 to +0.3% in the model when the threshold of the requests was halved. Not measured against the old version.

**Limit.** A checkpoint has the last commit up to which the node was idle or had explored its scope, and later keys are checked after a restart. With scarce visits only a key report requests the query.

**Tests.** `TestKeyThatWasSentWithoutALookupIsNotFindableAfterARestart`, `TestKeyThatArrivesDuringAVisitIsNotFindableBeforeItsLookup`, `TestKeyThatArrivesDuringAVisitIsLookedUpWithoutAReport`.
